# ROLLBACK TO released the lock of earlier DDL

Status: current.
Subject: Migrations and DDL in blocks (bug).

**How it showed.** In an independent check a block altered a table, read it inside an `EXCEPTION` block that failed, and wrote back what it had read. Another's update in between was overwritten.

**The cause.** The lock was taken after the savepoint, at the read, and so went with it. In PostgreSQL it is as old as the `ALTER`.

**The fix.** A lock stays if it was due before the savepoint. To keep every such lock would be wrong: one whose check against the snapshot has just given 40001 would then count as checked.
So only those stay under which the block has begun to work.

**Test.** `TestABlockHasTheLocksThatItsWorkReliesOn`, in its cases of a savepoint and of a read after a snapshot.
