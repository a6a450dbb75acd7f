# Duplicates cost a restore whole batches

Status: current.
Subject: Backups, restores and undo (bug).

**Found by** an independent check. After an accepted loss, a table had duplicates under a `UNIQUE` constraint. Its restore had 152 of 197 rows, blamed another writer, and made no sequence or user.

**The cause.** Any 23505 was taken for an earlier try of the same batch.

**The fix.** If a table refuses a batch, of the full backup or of an increment, all its constraints but the primary key wait until after the rows. One that fails then is named.
This replaces the like treatment of checks alone ([1433](1433-a-restore-sets-a-check-aside.md)). It costs a build or a scan for each constraint of such a table, and a resumed restore can pay that needlessly.

**The test** is `TestRowsThatViolateAConstraintAreRestored`.
