# A backfill overwrote a write from before its first read

Status: superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks.

**How it showed.** A block added `n` and ran a job, another client set `n = 77`, and the block's `UPDATE t SET n = v` replaced that ([1404](1404-three-limits-of-taint-are-bugs.md)).

**The cause.** The commit compared a new column's values only from the block's first read of the table, and only if it had read it twice. But others can write the column from the moment that it is committed.

**The fix.** The block watches each column, and each table, from the commit or the job that adds it. Whatever it has read, it cannot replace or delete a value that another has given to such a column.
A row that lacks the column has none. A new row must have the column's constant default, or `NULL` if there was no default. Any other row must have stored the same value when the block last wrote the table.
If that was after the column appeared, and the value is not a default or the block has assigned the column, nobody else may have written the table in between. This replaces the comparison of [1345](1345-a-backfill-overwrote-its-new-column.md).
It needs no version that is older than the column, so the 72000 of [1355](1355-breaking-the-fix-for-a-backfill.md) is gone.

**Tests.** `TestABackfillFromItsOwnRowKeepsAnEarlierWrite`, `TestABlockKeepsWhatAnotherHasWrittenToItsNewColumn`, and `TestABlockReplacesItsOwnValuesAcrossJobs` for what must still succeed.
One case of `TestABackfillKeepsWhatAnotherHasStoredInItsColumn` required the overwrite. It now requires the error.

**The cost.** These blocks fail with 2D000, with their earlier part committed, though the writer has not named the column:

- The default is not a constant, such as `now()` or a sequence, and the block changes the column in a row that another has inserted.
- The block replaces or deletes values of its own or of a job, and another has written the table between the column's commit and the block's last commit, fill or rewrite of it. That check scans the table twice for each commit and job.

A block that has committed a new column or table, or has begun an `ALTER TABLE` that is a job, holds garbage collection back until it ends. No format has changed.

**What stayed open.** A write of the value that the row would have had anyway leaves the same row as a write that does not name the column. To fail on it is to fail every backfill beside inserts.
A conversion whose `USING` reads another column is a job, and only commits are checked. A `TRUNCATE` or a `DROP` is not checked by this either, nor is a column that a detached job adds.
To make the writers wait, as PostgreSQL does, would close all of these. It needs a mark in the catalog, and so a new format. It was not tried.
