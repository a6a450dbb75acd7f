# A backfill overwrote a write to the column of a detached job

Status: superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks.

**How it showed.** A block added `n` by a detached job and waited for it, another client set `n = 77`, and the block's `UPDATE` replaced that ([1555](1555-breaking-the-checks-of-a-migration-block.md)).

**The cause.** A block began to watch a job's columns when the job returned them, and a detached job returns before it has added any.

**The fix.** The block notes the columns when it submits the job. Before each commit and job it looks for them in the catalog, and once they are there it watches them as any others:
from the submission, or from the end of the job's fill or rewrite.

**Tests.** `TestABackfillKeepsAWriteToTheColumnOfADetachedJob` and `TestABlockWatchesTheColumnOfADetachedJob`.

**The cost.** Such a block has the costs of [1550](1550-a-block-watches-the-columns-it-has-added.md), and holds garbage collection back until it ends. No format has changed.
