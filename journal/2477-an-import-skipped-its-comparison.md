# An import skipped its comparison

Status: current.
Subject: Backups, restores and undo (bug).

**Found by** an independent check. A switch compared both sides, and then failed at a trigger. The application went on at the source. The next run reported equal rows, without the later writes, and dropped the slot.

**The cause.** The comparison was recorded for good.

**The fix.** Every run that finishes compares. Once a switch has begun, the copy may have foreign keys and triggers, so changes are not applied: a difference is refused, and so is `--follow`. The import must then begin again.

**The test** is `TestAnImportComparesAgainAfterAFailedSwitch`.
