# A restore has room for later columns

Status: current.
Subject: Backups, restores and undo (bug).

**Found by** an independent check ([2479](2479-a-row-that-is-too-wide-to-restore.md)). A row near 8 MB gained a column with a default, and its restore refused it with 54000.

**Cause.** The source stores that default in the table's definition, and the restore in the row.

**Fix.** A restore sets `ledgerline.wide_rows`, under which a superuser's row may take 10 MB. The backup's format is the same, so earlier backups gain too.
2479 rejected this, because columns can be added again and again. That was a wrong guess: all their defaults together must fit the definition, which holds about 380 KB of constants.
The restored row behaves as the original did: it can be read and deleted, and an update must bring it under 8 MB.

To leave the last columns out of the restored row too would need their former defaults, which no backup has, and a table that is made in steps.

**Cost.** A stored row can be a quarter wider than the scans' budgets assume. The smallest of them holds 32 MB. Each restore makes the defaults part of the row,
so a row that gains the largest possible defaults before each of six restores in a row would still be refused, and named.

Test: `TestARowThatANewColumnHasTakenPastTheLimitIsRestored`.
