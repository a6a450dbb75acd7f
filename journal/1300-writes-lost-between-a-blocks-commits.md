# Writes lost between a block's commits

Status: superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks.

An independent check of [1270](1270-breaking-what-a-block-remembers.md) looked for what a block forgets when a job commits it.

**How it showed, and the causes.** Each of these blocks committed, and another's acknowledged write was gone.

- It copied a table, another updated a row, and the block set a new column in that row. After a job it overwrote the old column. The row's version was by then the block's own, and so passed.
- It copied a column or a table, renamed the original, ran a job, and gave the name to the copy. Neither transaction both freed the name and took it. The write stayed under the original's new name.
- It ran `RENAME v TO old`, `ADD v` and a job, and then `UPDATE t SET v = old`. Others had been writing `v` since the job began, but the block had not read the table yet, and `v` counted as a new column.
- It truncated a table that it had copied, or converted an empty one. After a job it dropped the table or the original column. The read had ended with the old primary index, or there was none.
- It copied a table, another deleted a row, and the block inserted it again from the copy with `ON CONFLICT`. Only a block that deletes looked for deletions.
- It changed the type of a referenced column, copied the child and overwrote it. PostgreSQL locks the child.

**The fix.** A version is the block's own only if that commit replaced no row of another's. The block keeps each altered table's former definition, and a commit that gives one of its freed names to another discards the table.
A column under such a name counts as an old one. Its table counts as read from the next commit on, as do the truncated and the converted one.
The commit looks up the keys that it inserts at the first read, and if it finds one, makes the check for deletions. The child counts as altered.

**Test.** `TestAMigrationLosesNoWriteBetweenItsCommits`.

**The cost.** These blocks fail with 40001 or 2D000 beside a write to that table, with their earlier part committed. So after a failed swap the original is under its new name, and after a failed backfill the values are in two columns.
A block that has read and altered a table reads each key that it inserts there once more. No format has changed.

**What held.** The same overwrites without a job, a deletion and a refill, a cast that cuts an array's strings, and copies by an aggregate or a cursor `WITH HOLD`.
The wait of [1255](1255-attempts-on-a-commit-that-gives-up.md) was only read: every path on which rows may still commit reaches it.
A commit of DDL alone that was cancelled just before its job was submitted would have kept its transaction open. It now rolls back. No attempt hit that moment, so this has no test.

**Not covered.** What others write after a job, and before the block first reads the table, is older than that read. The block may overwrite it, as a later transaction could. So it may a column that it has added under a new name. [1345](1345-a-backfill-overwrote-its-new-column.md) takes up both.
