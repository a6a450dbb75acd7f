# A backfill gave a row another's value

Status: superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks.

**How it showed.** An independent check of [1400](1400-judge-tainted-writes-by-versions.md) had a block add `n` and copy the table. Another exchanged the primary keys of two rows, or deleted one and inserted its key again.
The backfill joined the copy by that key, and committed one row's value in the other. PostgreSQL does that under no timing. The last release did it too.

**The cause.** A row that lacked the new column passed for the row that had been copied. But a row stays short when its key changes, and one that is inserted before the column's commit is short too.

**The fix.** A row has its time of insertion, which a new key resets. If that is after the read, a tainted update may change none of its columns.

**Test.** `TestATaintedBackfillGivesNoRowAnothersValue`.

**The cost.** A tainted backfill that changes a row which another has inserted since the read now fails even in a block without a job, with 40001. One that joins a copy does not reach a row with a key that is new. No format has changed.
