# A node was shown as no voter, or drained, while the time quorum still counted on it

Status: current.
Subject: Time (bug).

**How it showed.** An independent check waited until `ledgerline.nodes` showed etcd's voters in the zones a, a, b, b and c, and then killed zone a. Every statement got 57P03 from then on.

**The cause.** The time quorum follows the voters up to a second later, and still had a third member in that zone. We knew of that second for a node that joins ([2310](2310-how-near-the-cluster-tests-run-to-their-limits.md)), and had made our own tests wait it out.
An operator had nothing to wait for. The state `drained`, which says that a machine can be switched off, came as early.

**The fix.** The view counts a former voter until it has left the time quorum, unless etcd has shrunk ([3551](3551-a-node-was-lost-while-etcd-had-three-voters.md)). To make the quorum follow sooner would only shorten the window, since the two memberships cannot change in one step.

**The test.** `TestANodeIsNotDrainedWhileTheTimeQuorumCountsOnIt`.
