# An attempt to tell a named NULL from an unnamed one

Status: the attempt failed, and the bug is open (`TestKnownBugABackfillOverwritesAValueThatTheRowWouldHaveHadAnyway`).

**The bug.** A backfill overwrites a `NULL` or a default that another has inserted by name, since the row is the same as one that does not name the column ([1550](1550-a-block-watches-the-columns-it-has-added.md)).

**The attempt.** An `INSERT` left out of its row the last columns that it had not named, if they had the values which they were added with, as an `UPDATE` does. A stored value of that kind then counted as named.
That kept the write in the test's case, and four older tests of backfills still passed.

**Why it failed.** A row can lack only its last columns, and only those with such a constant.

- The write was still lost with a later `SET DEFAULT`, in a new table, and after a rewrite.
- If a later column had a sequence, the backfill failed beside an insert that named neither column. It commits today.
- By reading, so would a backfill beside any insert through a node of the earlier release.

It would also change the rows of every `INSERT` into a table that has ever gained a column. A whole fix needs a mark in the row or in the catalog, and so a new format.

**A check of [1553](1553-a-commit-mistook-what-it-assigned.md) and [1554](1554-the-last-statement-of-a-query.md).** Seventeen endings of a query ran alone, beside an update of the new column to 77, and beside one to `NULL`.
They included upserts, `RETURNING`, `WITH`, `EXECUTE`, `EXPLAIN ANALYZE`, `COPY TO`, and further jobs. All committed alone, and all refused to replace the 77.
Two replaced the `NULL`: those in which the block's own fill, or its conversion of the column, came before the backfill. That is this bug, as 1553 says.
