# A restore lacked a table that lived between two runs

Status: current.
Subject: Backups, restores and undo (bug).

**Found by** an independent check. Rows were moved to a new table, which was dropped before the next run. `restore --at` a moment in between succeeded, with neither the table nor the rows.

**The cause.** Both runs had the same tables, so the increment counted as whole, and the replay ignored the stranger's changes.

**The fix.** An increment notes the first change to a table that it does not know. Moments from there to its drop, which history dates, are refused. To restore them would need a replay of DDL.

**Our first fix** refused all moments up to the increment's end. An independent check showed that one scratch table then kept later rows from being recovered.

**The test** is `TestAMomentWithATableThatNoBackupHasIsRefused`.
