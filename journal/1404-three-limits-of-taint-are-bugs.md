# Three limits of taint are open bugs

Status: superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks.

**How they showed.** An independent check ran each limit of [1400](1400-judge-tainted-writes-by-versions.md), and ran the same write in PostgreSQL before the block and after it. A backfill that misses a new row is no bug: that insert comes after the block.
These three give what neither order does. The last release gives the same.

- **A backfill that is not tainted overwrites another's write to its new column.** In PostgreSQL that write fails or comes last. The outcome is that of a block which commits at its job, as ours does.
- **A backfill from a copy misses a row whose key has changed.** The row is never written, so no version is compared.
- **A setting or a count of rows carries a deleted row to an insert** that is not tainted. An error could do the same.

**The cause** of all three is that DDL takes no lock, so the block can only fail afterwards, and the stored rows do not tell these writes from harmless ones.

**What was tried.** To taint every write to a table that has been read closes the third, but not the first, which needs no read. It fails plain seeds and `SET n = v` beside harmless writes, in five existing tests.
To fail every tainted update if another has updated or deleted any row closes the second. Then no backfill from a copy can commit beside updates, which two existing tests require. Neither was kept.
