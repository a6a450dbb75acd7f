# A block discarded a write to what it had added

Status: superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks.

**How it showed.** A block added `n` and ran a job, another client inserted a row with `n = 77`, and the block's `TRUNCATE` removed it. So did a `DROP` of a new table or column ([1555](1555-breaking-the-checks-of-a-migration-block.md)).

**The cause.** A commit that discards a table was validated only if the block had read that table, and only from that read on.

**The fix.** If a commit drops or truncates a table to which its block has added something, or drops an added column, the table counts as read from when that appeared.
The block already kept those intervals ([1550](1550-a-block-watches-the-columns-it-has-added.md)). The check is that of a copy, and ends with the table offline.

**Tests.** `TestATruncationOrADropKeepsAWriteToWhatItsBlockHasAdded` and `TestABlockDiscardsWhatItHasAddedOnlyIfNobodyHasWrittenIt`.

**The cost.** Such a block fails with 2D000 beside any write to the table, even one that does not name the column. It also fails if a detached job of its own has filled or rewritten the table since.
The table is scanned twice for each commit and job in between. No format has changed.
