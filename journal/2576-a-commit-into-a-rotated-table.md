# A writer committed into a table that had been rotated away

Status: current. [2700](2700-a-commit-after-a-rename.md) extends it to every rename.
Subject: Migrations and DDL in blocks (bug).

**How it showed.** An independent check renamed a log table, made a new one under its name, archived the old one and dropped it. An insert that was open across the swap committed after the archiving, into the old table.

**The cause.** DDL alone waits for no writer, and a commit finds its table by id.

**The fix.** The commit gets 40001 if another table now has the name that it wrote under. A plain rename, or one that leaves a view under the old name, still fails nobody.

**Still open.** If no new table takes the name, the same writer commits after the archiving. To fail it would break the documented rename under traffic. `LOCK TABLE` before the rename waits for it.

**Test.** `TestABlockHasTheLocksThatItsWorkReliesOn`, in its case of a rotated table.
