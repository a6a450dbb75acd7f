# Full followers refused a DELETE

Status: current.
Subject: Bugs that independent checks found.

**Found by** an independent check. Two disks of three fell just below their reserve, and a `DELETE` of more than a megabyte got 53100 however long it waited. With all three as full, it worked. It was our regression.

**The cause.** [3382](3382-deletions-took-the-whole-reserve.md) rations deletions unless half of the reserve is known to be left. A leader knew only whether its followers were full, so one with room always rationed. We had noted that as a cost, although a full node hands on its leaderships, which makes it the usual case.

**The fix.** A heartbeat's answer also says whether half of the reserve is gone. The leader rations once no majority has that half, or it lacks that itself. This also ends the case of a full leader with more left than its followers.

**The cost.** The answer has one more field in format 6, sent only by such a node. During an upgrade nobody sends it, so only the leader's own disk counts. A follower's report is a heartbeat old, and does not say how large a deletion would fit.

**Tests.** `TestALargeDeletionGoesOnWhileFullFollowersKeepHalfOfTheirReserve` and `TestALeaderLearnsHowMuchSpaceItsFollowersHaveLeft`.
