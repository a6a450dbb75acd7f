# Row locks went unnoticed with a dropped or truncated table

Status: current.
Subject: Migrations and DDL in blocks (bug).

**How it showed.** [2577](2577-a-rewrite-forgot-a-lost-row-lock.md) left a window in the `COMMIT` of a block that drops or truncates a table.
A reading of the code and an independent check found the converse: a block locks a row, another truncates and refills the table, a third locks the new row, and all commit.

**The cause.** A commit checked no row of a table that its schema no longer had.

**The fix.** If the block itself has replaced the table, its commit checks the locked rows in the index that others still use, so the shards confirm the locks at the prepare. If another has, it gets 40001.

**A wrong guess.** Our first test began its rivals after the failover, and passed without the fix: the table is offline during that commit. Only a statement that was already waiting gets the lock, and only one that writes nothing there can commit. So free keys need no check.

**Tests.** `TestABlockThatReplacesATableNoticesALockLostInItsCommit` and `TestARowLockDoesNotOutliveItsTable`.

**The cost.** The old rows' shards take part in such a commit.
