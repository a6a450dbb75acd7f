# A backfill overwrote a value that later became the default

Status: superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks.

**How it showed.** Another client inserted `n = 77` into a block's new column. The block then made 77 the default, ran a job, and replaced the value ([1555](1555-breaking-the-checks-of-a-migration-block.md)).

**The cause.** Every default that the column had had counted as a value that nobody had named, in every row.

**The fix.** A default counts only for rows that were inserted after the block began the commit or the job that set it. A change of type keeps the time of the default before it, since it converts the older rows too.

**Tests.** `TestABackfillKeepsAValueThatLaterBecameTheDefault` and `TestADefaultCountsOnlyForLaterRows`.

**The cost.** A rewrite hides when a row was inserted, which the first attempt missed. So after a fill or a rewrite, a later default in an older row counts as named, and the backfill fails if another wrote the table before then. No format has changed.

**What stays open.** These belong to the open case of [1550](1550-a-block-watches-the-columns-it-has-added.md), and were found by reading: a row that names the value while the commit or the job that sets it is under way,
one that names an earlier default, and one whose value becomes the default in the same step as a change of the column's type.
