# A restore to before a backward setval repeated values

Status: superseded by [4250](4250-a-restore-has-the-definitions-of-its-moment.md).
Subject: Backups, restores and undo (bug).

**Found by** a reading of the code ([2332](2332-which-changes-end-an-increment.md)). `restore --at` took each counter from the next run, by which time `setval` could have moved it below the restored rows.

**The fix.** A `setval` that moves a sequence back first records its value in the catalog's history. An increment keeps those records, and a restore takes the first after its moment.

| Other option | Why not |
|---|---|
| The greatest value in the column | It misses values that an application draws and stores itself |
| A high-water mark in the counter | One mistaken `setval` to the limit would use the sequence up in every later restore |
| End the increment, as a restart does | It gives up moments that can be restored |

**The cost.** Every `setval` reads the counter first, and a backward one writes a small record to etcd, which goes with the rest of history. Neither was timed.
A value that another session draws during the `setval` itself is not counted.

**The test** is `TestAMomentBeforeASetvalHasTheSequenceAsItWas`.
