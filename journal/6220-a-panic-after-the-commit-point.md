# A panic after the commit point reported a failed block

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check ([4500](4500-a-check-of-the-feed-and-of-panics.md)) got XX000 for a block that had committed, and the session then stayed in a failed block. A client would run it again.

The handler knew nothing of the commit. Now a transaction notes that it has sent an attempt which the shards have not refused. A panic from then to the statement's end gives 40003, and ends the block. An earlier panic still gives XX000.

The test is `TestAPanicAfterTheCommitPointReportsNoFailedBlock`.
