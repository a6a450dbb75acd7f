# An open update committed a replaced default

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check found it, and [3114](3114-other-heirs-of-a-dropped-table.md) left it open. A block sets a column to `DEFAULT`. Another replaces the default, and updates the rows that have the old one, among which it does not see this row. The block then committed the old default.

The commit checked only inserted rows ([3103](3103-an-open-insert-kept-a-replaced-default.md)). A row does not say where its value came from, and most updates merely keep one.

But the statement knows. A transaction now notes each column that it has set to its default, and under which definition: in an `UPDATE`, in `ON CONFLICT`, or by a foreign key's `SET DEFAULT`. A rollback to a savepoint forgets that.
If the default has been replaced since, any of its rows that may hold the old one gives 40001.

The note is for a column and not for each row, so that it takes no memory. The cost is a 40001 if only some other row of the block has that value, or if no backfill follows.

This missed `EXCLUDED`, and a key that is deleted and inserted again: see [3370](3370-an-upsert-kept-a-replaced-default.md).

Test: `TestAnOpenUpdateDoesNotCommitAReplacedDefault`.
