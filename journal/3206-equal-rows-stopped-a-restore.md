# Many equal rows stopped the restore of an increment

Status: current.
Subject: Backups, restores and undo (bug).

An independent check deleted 16,000 equal rows of 5 KB from a table without a key. The increment was taken and verified, but every restore ended with 54000.

No statement can name one of several equal rows. So a replay deleted all copies, and inserted again those that were to stay. To halve the batch did not make that any smaller.

The `DELETE` now counts down a local setting, and takes only as many rows as are owed, and a megabyte more. It is repeated for the rows that are still owed.
To let SQL name the hidden row id would be plainer, but views and indexes could then depend on a column that a new primary key removes.

Our first form had the list of rows only inside a `CASE`, where it is searched row by row. An independent check measured 23 s for 10,000 deletions that had taken 2.

Rows that are found by an array's first elements are still all deleted, since that path reads and deletes in two statements.

Test: `TestOneOfVeryManyEqualRowsIsReplayed`.
