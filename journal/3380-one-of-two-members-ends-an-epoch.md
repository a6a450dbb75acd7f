# One of two members ends an epoch

Status: current.
Subject: Time (bug).

**How it showed.** CI found it ([2310](2310-how-near-the-cluster-tests-run-to-their-limits.md)). A third node votes in etcd about a second before the time quorum takes it in. If one of the other two failed in that second, no statement ran until it returned, although etcd and every shard had a majority.

**The cause.** An epoch ended only when a majority of its members was sealed, and of two that is both.

**The fix.** A seal has to stop every round, and to learn of every time that has passed. Both concern a majority, so it is enough that each majority has a sealed member: one of two, and two of four. For one, three and five members nothing changes.
The first epoch still needs a majority, since nodes only presume its members, and may differ.

**A wrong guess.** We had thought that the window itself had to go, by keeping a new voter from being ready. That would only have told the operator to wait.

**What is left.** A quorum of one cannot end without its member, which may only be frozen and still answering itself. So a founder is needed until about a second after the second node has joined. No seal can help there.

**Tests.** `TestATimeQuorumOfTwoTakesInTheThirdNodeAfterALoss` loses either member. It replaces the expected failure, which held the timekeeper for good and so could never have passed.
`TestAQuorumOfTwoGrowsInEveryOrder` tries every order of events. `TestKnownBugTheTimeQuorumTakesInASecondNodeLate` shows the rest.
