# A batched COPY reported an error after its last commit

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check ([3508](3508-what-the-last-check-found.md)) saw 0A000 from a batched `COPY` all of whose rows had committed.

If the last batch is full, the loader learns of the end only in the next batch, and a migration in between kept that one from beginning. Now a batch that cannot begin first asks whether the client has another row. If not, the `COPY` succeeds.

The test is `TestABatchedCopyThatHasCommittedAllItsRowsSucceeds`.
