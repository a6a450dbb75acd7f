# A block with a snapshot discarded a write to what it had added

Status: superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks.

**How it showed.** A `REPEATABLE READ` or `SERIALIZABLE` block read another table, and added `n` by a job. Another client wrote `n = 77`, and the block's `TRUNCATE`, `DROP` or conversion discarded that.

**The cause.** Such a block did not watch its job's columns, since its updates conflict with later writes by themselves. Its DDL does not, so [1660](1660-a-block-discarded-what-it-had-added.md) and [1661](1661-a-conversion-overwrote-a-new-column.md) did not reach it.

**The fix.** It watches them as any other block does.

**The test.** `TestABlockWithASnapshotKeepsAWriteToWhatItHasAdded`.

**The cost.** That of 1660 and 1661. So a job that discards the new column's values gets 25001 in such a block, even if nobody else writes. No format has changed.
