# A write after a block's TRUNCATE was lost

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check had a block copy a table and then truncate it, drop it, or drop the copied column. After that statement had returned, another client's insert was acknowledged, and the block's commit destroyed it. In PostgreSQL that insert waits.

A block took its due locks only for work on rows that *follows* DDL. We had reasoned that a copy before the DDL is unsafe in PostgreSQL too. But there the gap ends with the DDL, and here it lasted to the commit, through any build between.

DDL that discards values now takes the due locks if the block has used such a table. A serializable block needs none, since its commit checks what it has read. During an upgrade there are no table locks, and the block goes on as in the last release.
A second check found the same loss after a rename and after a cascade, and a needless 40001 in a block that had only read. So those count too, and the block must have run a write. To ask for written rows was wrong, as the test showed: the copy of an empty table has none.

A third check kept the copy in the client, and wrote it after the `TRUNCATE`. So at `READ COMMITTED`, where the lock gives no 40001, a read is enough before `TRUNCATE` and `DROP TABLE`. The loss stays at `REPEATABLE READ` and for the other statements, where a lock would fail or hold up many blocks that copy nothing.

The check's fourth case stays: a block truncates a table that it has not used, another inserts, and the block refills it. That insert comes before the block, which is a serial order, and `discardWithoutCopying` requires that it does not wait.
The cost: such a block now waits for open writers, as in PostgreSQL. Their rows are then not in the copy, where they used to get 40001. `LOCK TABLE` before the copy avoids that.

Test: the cases "a copy before" and "a read before" of `TestABlockHasTheLocksThatItsWorkReliesOn`.
