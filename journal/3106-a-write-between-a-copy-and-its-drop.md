# A write between a copy and its drop was lost

Status: superseded by [4150](4150-a-block-keeps-writers-out-of-what-it-discards.md).
Subject: Migrations and DDL in blocks (bug).

A reading of the last release's manual found a promise that the table locks had taken away. At `READ COMMITTED`, a block copied a table, another client wrote it, and the block dropped it. That release gave 40001. With locks the block committed and the write was gone, as in PostgreSQL.

If the block has written, a statement that both locks and discards a table now scans it for a write since the block's first read. Higher levels had that check already.

We did not check every read from before a lock, as the last release did. That would fail a migration that looks at a busy table and then alters, backfills and drops a column, which is safe. So a copy that only the client holds is as in PostgreSQL, and the changelog says so. [3300](3300-judge-a-copy-by-its-columns.md) covers a table that an earlier statement has locked, or whose rows the block's own job has filled.
The check misses a deletion if the read is older than the retention.

The cost is two scans under the lock, and 40001 for a block whose writes were no copy.

Test: `TestAWriteComesAfterABlockThatWouldDiscardIt`.
