# A newer PostgreSQL refuses more changes, and a test took that for an answer

Status: current.
Subject: Functions and triggers (bug).

An independent check found CI red wherever PostgreSQL 15.20 is installed. That release refuses to alter a table whose row type a view, a routine or a trigger uses, where 15.18 allowed it.
`TestNoChangeAltersWhatAStoredTextMeans` demands the answer from before a change that PostgreSQL refuses, so it failed our `ADD COLUMN`, whose answer is 15.18's. The product was right.

To accept either answer after such a refusal would have left those cases unchecked under the newer server. The test now deletes that one dependency from the reference's `pg_depend`. Both releases then make the change, and give the answer that we must match.
