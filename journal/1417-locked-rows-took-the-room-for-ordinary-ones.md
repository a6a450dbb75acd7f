# Locked wide rows took the room for ordinary ones

Status: current.

**How it showed.** In an independent check of [journal 1416](1416-a-locks-holder-waited-for-its-waiters.md), fourteen idle cursors each held a locked row of 3 MB, on a node of 256 MB.
Another client's read by key of a row of 200 KB then waited, and got 53200 after 30 s.

**The cause.** Such a read may pass the quota for wide rows by an eighth, so that idle cursors cannot stop it. Since that fix locked rows may pass it by 8 MB, which on a small node is more.

**The fix.** The eighth begins where the 8 MB end (`resizeForRow`).

**The test.** `TestIdleCursorsOnLockedWideRowsLeaveRoomForAnOrdinaryRow`.

**The cost.** The two excesses now add up: to 12 MB on a node of 256 MB, where the most was 8. Many ordinary rows at once can also fill the 8 MB.
