# Remove a dead voter of etcd as soon as its successor votes

Status: current. One wait remains.

## A restart between the promotion and the removal

A and B are voters, D is dead, and N has just been promoted. B restarts, and waits for D ([237](237-a-restarted-etcd-member-begins-a-new-term.md)). A test now shows that, and that no operator is needed if D returns.

The leader paused for 100 ms between the two changes, and then probed the members, which takes 500 ms more if D is silent. It now proposes the removal at once (`TestADeadVoterIsRemovedWithoutAnotherProbe`).

**The last commit cannot be closed.** Suppose that B started on the answers of A and N alone. This history gives it the very same answers:

1. A commits the promotion with B and D, and applies it. A and N are cut off before B or D learns of the commit.
2. B and D still go by the three old voters. They elect D, and commit a write.
3. D falls silent, and B returns with a disk from before that write.

A, B and N would then lose an acknowledged write, with one bad disk. Only a further entry that three of the four have stored rules step 2 out, and the removal is the first such entry.
`TestKnownBugAVoterThatRestartsJustAfterAPromotionWaitsForTheDeadOne` shows the wait.

## A member that rejoins beside a paused one

We paused one of five members, removed its node, and restarted another ([346](346-what-the-simulation-found.md)). In two runs on a busy machine the rejoining member failed twice, because the membership changed under it.
All voted again after 48 and 55 s, with no operator. Each failure takes a change of members, and a replacement has three.

The wait is inside etcd's start, which asks the members in turn, with fixed timeouts and its own HTTP client. Holding the replacement back meanwhile would only put the two waits one after the other, so we did not.
[1442](1442-rejoin-without-asking-a-silent-member.md) has since removed that wait.

## `/ready` gave up after 30 s

That case showed that a node called itself ready 30 s after its start, whether or not its member had caught up. A rolling restart could then have taken etcd's majority.
The limit now holds only for a node that the others do not list as a member (`TestAVoterIsStartingForAsLongAsItsStartTakes`). The cost is that a load balancer leaves such a node out for longer.
