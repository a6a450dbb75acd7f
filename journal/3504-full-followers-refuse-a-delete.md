# Full followers refuse a DELETE

Status: current. Open.
Subject: Recovery from old, empty, full and corrupt disks (bug).

**Found by** an independent check. Two disks of three fell just below their reserve, and a `DELETE` of more than a megabyte got 53100 however long it waited. With all three as full, it worked. It is our regression.

**The cause.** [3382](3382-deletions-took-the-whole-reserve.md) rations deletions unless half of the reserve is known to be left. A leader knows only whether its followers are full, so one with room always rations.

**A fix that we undid** (83c1189c). A heartbeat's answer also said whether half of the reserve was gone, and the leader rationed only once no majority had that half. The case passed, and so did 3382's.
But 3382's had left the followers with no byte, which we saw and let pass since the drop still worked. A second check deleted 8 MB at a time on disks of 900, 300 and 300 MB, and then dropped the table:

| | Stopped for good, with the fix | Without it |
|---|---|---|
| No upgrade | 3 of 8 runs | 0 of 2 |
| Followers on 32c6bd69, which report nothing | 3 of 3 | 0 of 1 |

In two of those runs the followers had 20 MB left at the drop, and lost it afterwards, for a reason that we did not trace. So a deletion costs more than its size, and later. A needless error is better than that outage.
The same suspicion falls on a full leader, which admits deletions down to half of its own reserve.

**Test.** `TestKnownBugFullFollowersRefuseALargeDeletionThatWouldFit`.
