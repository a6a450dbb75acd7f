# A block's TRUNCATE emptied a later write

Status: superseded in part: [4150](4150-a-block-keeps-writers-out-of-what-it-discards.md) locks at every drop and rename too.
Subject: Migrations and DDL in blocks (bug).

An independent check ran `BEGIN; TRUNCATE t`, had another client's insert confirmed, and committed. The row was gone. PostgreSQL makes the insert wait, and keeps it. [2805](2805-a-write-after-a-blocks-truncate-was-lost.md) had left that, since DDL alone took no lock.

A `TRUNCATE` that is not its whole transaction now takes the due lock on its tables, at every isolation level. So does a block that has dropped a table and gives its name to another. The block does not become mixed, so an index that it builds on another table still blocks no write.

We rejected two other ways. A check at the commit would fail every `TRUNCATE` of a busy table that a driver wraps in `BEGIN`. A weaker mode that lets readers in would have to be raised when the block refills the table, and would deadlock with each block that reads and then writes.

The cost: such a block waits for the table's open readers and writers, and later ones wait for it, as in PostgreSQL. A5 has that exception now. If it has altered another table first and later works on rows, it takes the two locks in the reverse of PostgreSQL's order, and a writer of both can get 40P01.

**What stays.** A write between a block's `DROP TABLE` and its `CREATE TABLE` still comes before the block, and so does one beside the drop of a column that is added again. That is a serial order, since the block has not read the table. We did not lock at every drop: a dropped child's lock holds up deletes from its parents through any build that follows, and a column's holds up the whole table. During an upgrade there are no locks, and `TRUNCATE` is as in the last release.

Test: `TestAWriteComesAfterABlockThatWouldDiscardIt`. Three older cases relied on a `TRUNCATE` without a lock, and now use `DROP TABLE`.

An independent check read the changed tests. Two are eased, by design. The case in `due_lock_test.go` that now reads `log` had guarded against this very lock, and `discardWithoutCopying` had asserted the loss for `TRUNCATE`. `validateWithoutRows` and `test/txn/held_locks_test.go` are as strict as before, and the rest are stricter.
