# `OLD IS DISTINCT FROM NULL` was a syntax error

Status: current.
Subject: Functions and triggers (bug).

An independent check found that an audit trigger under `WHEN OTHERS` wrote nothing. The binder compared the row's fields with one NULL, and gave 42601. A row of one field gave the wrong answer instead.

The test against NULL now asks about the row itself, and a NULL variable is distinct from a row of NULLs. Any other comparison of a row with what may be a whole row gets 0A000, which `OTHERS` does not catch. The test is the script `same_values`, whose answers are PostgreSQL's.
