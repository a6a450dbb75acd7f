# A cold start asks for expired samples

Status: current.
Subject: Time (bug).

**How it showed.** CI ran the simulation's kept seed 1799600000133 at 91fec8d8, where it takes another course than before. A node served 10.3 s after it had been cut off from etcd, with a lease of 10 s. No answer was wrong.

**The cause.** The snapshots in the history show that cluster time lost 0.95 s. The new timekeeper had just restarted, and had never had a sample. That is the case which [2814](2814-cluster-time-stood-still-in-a-cold-start.md) left.

**The fix.** The timekeeper asks every node for its interval anyway. One whose sample has expired now answers with the time that it leads to, and no term. A cold start begins at the latest of those. Earlier releases send and read nothing there.
So the node that holds a lease keeps that lease's time running, if the timekeeper reaches it. If not, it has no time, and serves nothing until it does.

**Turned down.** A lease could also end by the holder's own clock. But the shards judge a commit by cluster time, so late commits would still have passed. It came all the same: [3391](3391-a-lease-ends-by-its-holders-clock-too.md).

**What this left.** A node that is cut off from its peers during the cold start, and is the only one to have had a sample, could still keep its lease a few seconds longer. That is safe, since all nodes judge it by the same time.

**Test.** `TestAColdStartCountsTheTimeSinceAnotherNodesLastSample`. The seed's course changes with the code, so it proves nothing by passing.
