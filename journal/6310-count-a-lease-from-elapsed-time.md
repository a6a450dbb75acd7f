# A lease is counted from the time that has elapsed

Status: current.
Subject: Time (bug).

**Found by** a reading of the code: [3550](3550-a-commit-ends-by-its-nodes-clock-too.md) left two ways for a commit to outlast its lease (P3a).

**The cause.** Cluster time stands still when a new epoch of the time quorum begins ahead of the nodes' samples, and no timekeeper follows it. A lease that was renewed meanwhile ended a period after that standing time, and so lasted a period and the rest of the standstill.

**The fix.** Such a time is always ahead of what the samples lead to, and never behind it. So a lease now ends a period after the node's own sample (`Clock.Elapsed`), and every leader's clock is past that end a period later.
A leader whose sample has expired judges by that sample too, where it used to judge by nothing. A commit that was admitted in time lies below the end, and so below all snapshots from after it.

**A wrong guess.** 3550 took it that nodes must have no time at all during a standstill. They need only a lease that reaches the standing time, and the default period of 10 s usually does.

**The cost.** If the quorum is ahead by more than a period, statements wait until the next timekeeper, or until the samples have caught up. A node that wakes from a freeze waits for its next probe.

**What it does not cover.** If the timekeeper's machine is frozen, cluster time itself loses on real time. The node's own clock then ends the lease, as in 3550.

**Test.** `TestNoCommitOutlastsALeaseFromWhenTimeStoodStill`. The second way of 3550 has the same cause, and no test of its own.
