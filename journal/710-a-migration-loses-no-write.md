# A migration in one block loses no write

Status: superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks.

**How it showed.** An independent check copied a table, or a column, in a block and then dropped the original. Another client's write between the copy and the `COMMIT` was acknowledged, and then gone. No fault was needed.

**The cause.** DDL takes no lock, and nothing stood in for PostgreSQL's. The write could also commit between the block's rows and its definitions, or after both, from a transaction that was open.

**The fix.** A transaction notes when it first read each table. If its DDL discards some of such a table (`Schema.Discards`), the table goes offline, the shards are fenced, and the commit validates the whole primary index from that time, as a `SERIALIZABLE` one does its reads.
The new definition has `CopiedAt`, which refuses rows that were written under an earlier one. All of it fails with 40001. See internal/table/copied.go.

**Test.** `TestBlocksWithDDL`.

**The cost.** Such a migration gets 40001 for as long as others keep writing the table, even rows that it did not read. Its commit scans the table while that is offline, and needs every shard.
A `READ COMMITTED` block that has run DDL and read a table holds garbage collection back. The catalog has a new field and a new need, both only in version 3.

A job between the copy and the drop is the subject of [820](820-a-migration-around-a-job.md).
