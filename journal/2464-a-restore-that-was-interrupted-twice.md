# A restore that was interrupted twice never ended

Status: current.
Subject: Backups, restores and undo (bug).

**Found by** an independent check. A restore was killed during the load, and again near its end. Every later run got 23503 from a `NOT VALID` foreign key.

**The cause.** A batch of a table with a primary key commits before its marker. A run that found the batch there did not write the marker, so each later run sent it again, at last under the foreign key.

**The fix.** No batch ends without its marker. One counts as committed only if the keys of both its first and its last row are taken.

**The test** is `TestARestoreGoesOnAfterASecondInterruption`.
