# A failed block dropped a publication

Status: current.
Subject: The change feed (bug).

An independent check ran `DROP PUBLICATION p` and a `CREATE PUBLICATION p` with a misspelled table in one block. The commit got 40003, and the publication was gone.

Only a block's first statement about publications was checked, and the commit applied them one by one. Each is now checked on top of the earlier ones, and all those about one publication are stored in one write.
Several publications are still written one after another: a failure or a rival between them gives 40003.

Test: `TestAFailedBlockLeavesThePublications`.
