# A materialized view over an unpopulated one came back empty

Status: current.
Subject: Backups, restores and undo (bug).

**Found by** an independent check. Both commands succeeded, and the view then gave 55000.

**The cause.** The definitions had no `REFRESH` for it, since that would fail.

**The fix.** They fill the inner view too, and empty it again at the end. A backup of an earlier release does not say that the outer view had rows, so it still comes back unpopulated.

**The test** is `TestAMaterializedViewOverAnUnpopulatedOneIsFilled`.
