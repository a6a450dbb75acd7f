# A copy that the client held missed a write

Status: superseded by [4150](4150-a-block-keeps-writers-out-of-what-it-discards.md).
Subject: Migrations and DDL in blocks (bug).

An independent check had a block read a table, drop a column or rename, and then save what it had read. A write after the DDL was in neither place. At `REPEATABLE READ` the same followed `TRUNCATE` and `DROP TABLE`.

[2805](2805-a-write-after-a-blocks-truncate-was-lost.md) gave that up because a lock failed blocks that copy nothing. But the failure came from the check against the snapshot, and not from the lock. Such a block now locks just the table that it has read and discards, and that check waits until the block works on rows, as it always did.
What is discarded is read from the private schema, since by its statement `DROP INDEX ... CASCADE` would count too. A read under an undone savepoint counts, since the client does not forget it.

The cost: a block that looks at a table and then drops or renames a column keeps others out until it ends, as in PostgreSQL. A write between the read and the DDL is missed, as it is there, unless the block [has written by then](3106-a-write-between-a-copy-and-its-drop.md).

Test: `TestAWriteComesAfterABlockThatWouldDiscardIt`.
