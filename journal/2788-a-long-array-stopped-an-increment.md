# A long array stopped the replay of an increment

Status: current.
Subject: Backups, restores and undo (bug).

**Found by** trying [2781](2781-copy-long-arrays-in-pieces.md) with increments. If a table without a primary key had an array with a long text, an update or a deletion of any of its rows ended the restore with 53200 or 54000.

**Cause.** Such a table's rows are found by the text of all their columns, and come back through `RETURNING`. Both hold an array's whole text.

**Fix.** After that error, the restore compares only the first 256 elements of each array, and reads the rows that match with `COPY`. Those that are not meant are inserted again, as before.
To do so always could match far too many rows in a table that restores well today.

**Cost.** A savepoint for each batch that deletes from such a table. The rows that agree in all but the later elements must fit one transaction.

Test: `TestAnIncrementFindsRowsWithoutAKeyBesideALongArray`.
