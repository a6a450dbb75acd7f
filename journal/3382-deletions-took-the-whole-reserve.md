# Deletions took the whole reserve

Status: current.
Subject: Recovery from old, empty, full and corrupt disks (bug).

**How it showed.** An independent check inserted until it got 53100, deleted the rows in batches, and dropped the table. The cluster never took a write again. No fault was needed.

**The cause.** A full disk admitted every `DELETE`, and tombstones take space for a retention. With nothing left, the log could not take the table's removal.

**A wrong guess.** We took this for [3381](3381-a-drop-stopped-every-full-node.md), whose fix changed nothing here.

**The fix.** Once half of its reserve is gone, a leader admits only a megabyte of deletions a minute. Small ones thus still work on a disk that another program has filled. Of its followers it knows only whether they are full, so it does the same if only they are.

**What a second check found.** Our first form had one megabyte in all, and then refused even one row for good. It also let a leader with room fill its followers.
It is still no guarantee: the ration adds up over hours, one large statement over many shards is judged by each alone, and a full leader may have more left than its followers.

**The cost.** A large `DELETE` on a full cluster can now get 53100, where the manual promised that it goes on. It cannot be stored without space, so the choice was between that error and the outage.

**Test.** `TestLargeDeletionsStopBeforeTheReserveIsGone` and `TestDeletionsAreRationedUnlessHalfOfTheReserveIsKnownToBeLeft`. The original case now frees its space on one node and on three.
