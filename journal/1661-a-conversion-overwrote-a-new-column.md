# A conversion overwrote a write to a new column

Status: superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks.

**How it showed.** A block added `n` and ran a job, another client set `n = 77`, and the block's `ALTER n TYPE bigint USING v` replaced that ([1550](1550-a-block-watches-the-columns-it-has-added.md)).

**The cause.** Only the block's commits were checked. A job that discards values waited for its block's confirmation ([1610](1610-half-an-alter-table.md)) only if the block had read the table.

**The fix.** It also waits if the block has added a column that it discards. The table counts as read from when that column appeared, as in [1660](1660-a-block-discarded-what-it-had-added.md).
That includes a column which is committed only for this job, since others can write it while the job runs.

**Tests.** `TestAConversionKeepsAWriteToANewColumn`, and four cases of `TestABlockDiscardsWhatItHasAddedOnlyIfNobodyHasWrittenIt`.

**The cost.** `ADD n; ALTER n TYPE ... USING v` in one block now has all the costs of 1610. It fails beside any write to the table, with the empty column committed, and gets 25001 with `ledgerline.detach`, or once the block has a snapshot above `READ COMMITTED`.
As two transactions it runs beside writers as before. No format has changed.
