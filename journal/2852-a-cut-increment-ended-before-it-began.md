# A cut increment ended before it began

Status: current.
Subject: Backups, restores and undo (bug).

**Found by** an independent check. After all nodes had restarted, a backup was said to cover "12:26:55 to 12:26:54", and a time just before a `DROP` was refused with no remedy.

**Cause.** A cut is dated by the clock of the later run, and the cluster's time had leapt since.

**Fix.** Nothing says whether the leap came before the cut, so the stored date stays. A time that is within the increment by the earlier run's clock gets the two timestamps to choose from. A period that would end before it begins is printed by that clock.

Test: `TestATimeInACutIncrementBeforeALeapIsOfferedItsTimestamp`, on manifests alone.
