# LOCK TABLE skipped the check of a block's snapshot

Status: current.
Subject: Migrations and DDL in blocks (bug).

**How it showed.** In an independent check a `REPEATABLE READ` block renamed a table, took its snapshot, said `LOCK TABLE`, and copied the table. A row from between the snapshot and the lock was lost. Without `LOCK TABLE` the block got 40001.

**The cause.** Only the taking of a due lock checked for such writes, and `LOCK TABLE` had left none to take.

**The fix.** `LOCK TABLE` makes that check for a table whose lock is due. For any other it does not, and nor does PostgreSQL.

**Test.** `TestABlockHasTheLocksThatItsWorkReliesOn`.
