# A row that is too wide to restore

Status: current.
Subject: Backups, restores and undo (bug).

**Found by** an independent check, in two forms.

**A new column's default takes a row past 8 MB,** which nothing checks, since the row is not rewritten. Its restore ended with 54000, before any index, sequence or user.
A refused batch is now halved until the rows that the table refuses are found. They are named, and all else is restored (`TestARowThatIsRefusedCostsNoOther`).

**Still open: that row is not restored.** It is in the backup's file. None of these was built:

| Option | Against it |
|---|---|
| Refuse the column | Each `ADD COLUMN` would scan its table, and existing backups gain nothing |
| Let a restore pass the limit | The budgets for scans and messages are sized by it, and columns can be added again and again |
| Load such rows first, and add their last columns afterwards | It needs a pass over the files beforehand, and each row may lack other columns |

**Also open: an array of 6.4 MB fails the backup with 53200** on a node of 512MB. Its text takes 26 MB, and printing reserves 70 MB. That is an error and no loss, and more `--memory` cures it. The fix is to print an array in pieces.

Both have since been fixed: see [2780](2780-a-restore-has-room-for-later-columns.md) and [2781](2781-copy-long-arrays-in-pieces.md).
