# A full catalog had no room for a restore

Status: current.
Subject: Backups, restores and undo (bug).

**Found by** an independent check. The restore of 10,000 tables ended with 54000 before it had loaded a row.

**Cause.** Its own two tables, for its progress and its notes, counted toward the catalog's limits.

**Fix.** Up to two tables with their prefix count toward none of the three totals. They are looked for only when a limit is passed. To raise the limits would only have moved the bug.

**Cost.** A user can have two more tables by taking such names.

Test: `TestAFullCatalogHasRoomForTheTablesOfARestore`.
