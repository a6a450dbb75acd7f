# An increment followed a plain backup of a copy

Status: current.
Subject: Bugs that independent checks found.

An independent check found what [3207](3207-an-increment-followed-that-of-a-copy.md) had left. A backup without `--incremental` leaves no slot, so nothing told the original from a copy of a lone node.
An unfinished backup of the copy could likewise be finished from the original, with tables of both.

Each full backup now leaves a record at its snapshot in the catalog's history, which is trimmed with the rows of that time. Without the record, the next run is a full backup, and an unfinished one is refused.
A copy that was made after the backup has the record, and rightly so: it has the snapshot's rows too.

We considered two other marks. A slot would make every plain backup keep a day of history. The time of the last cold start would force a full backup after any restart, and two copies may begin at the same limit.

The cost is one small key in etcd for each full backup. A backup of an earlier release has no record, so a full one follows it.

Test: `TestAnIncrementDoesNotFollowAPlainBackupOfACopy`.
