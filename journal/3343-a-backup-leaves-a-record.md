# An increment followed a plain backup of a copy

Status: current.
Subject: Backups, restores and undo (bug).

An independent check found what [3207](3207-an-increment-followed-that-of-a-copy.md) had left. A backup without `--incremental` leaves no slot, so nothing told the original from a copy of a lone node.
An unfinished backup of the copy could likewise be finished from the original, with tables of both.

Each backup now leaves a record at its snapshot in the catalog's history, which is trimmed with the rows of that time. Without the record, the next run is a full backup, and an unfinished one is refused.
A copy that was made after the backup has the record, and rightly so: it has the snapshot's rows too.

The record also replaces 3207's test of the slot's position. An independent check killed a run between its manifest and the move of its slot: the next was a full backup, and no moment of that period could be restored. The record comes before the manifest.

We considered two other marks. A slot would make every plain backup keep a day of history. The time of the last cold start would force a full backup after any restart, and two copies may begin at the same limit.

The cost is one small key in etcd for each run. A backup of an earlier release has no record, so a full one follows it.

Tests: `TestAnIncrementDoesNotFollowAPlainBackupOfACopy` and `TestAnIncrementFollowsOneThatDidNotMoveItsSlot`.
