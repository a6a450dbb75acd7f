# An increment passed a change of type

Status: current.
Subject: Backups, restores and undo (bug).

**Found by** an independent check. A run overlapped `ALTER COLUMN TYPE`. A restore to a later moment had the former type, and rounded the values.

**The cause.** History dates a change before it is published. A snapshot in between has the old definition, and the next run finds no record after that snapshot.

**The fix.** A backup keeps a digest of each table's shape. The next run asks history for the shapes at that snapshot. If one differs, the increment covers nothing, and a full backup follows.
To look for a record that is not yet published would not do: it may be written only later. To read further back would not either: such a record may have been trimmed.

**The test** is `TestAChangeThatIsDatedBeforeABackupEndsTheNextIncrement`.
