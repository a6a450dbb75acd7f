# An open write missed a trigger or a default that came and went

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check added a column, kept it in step by a trigger, backfilled it, and dropped the trigger and the old column. An insert that had been open throughout then committed without its value. A default that was set and dropped again did the same.

The commit compared only the first and the last definition. A node need not see those between, so the catalog has to remember. A column now has the revision of its last new default. A trigger has the one that enabled it, which passes to `Table.CopiedAt` when it stops firing. Both are set at the install, so no statement can forget them.

One mark for each table would have failed a writer across a mere disable and enable, which it has not missed. The marks are part of format 6, so a default that comes and goes during an upgrade was not noticed until [3366](3366-defaults-came-and-went-in-an-upgrade.md).

Our first comparison of defaults took a new column's `now()` for a replacement of the constant that old rows have there. That would have failed every open insert beside such an `ADD COLUMN`.

Test: `TestAnOpenInsertNoticesWhatHasComeAndGone`.
