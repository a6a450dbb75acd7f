# Former members listen, and ask the nodes in --join, before they start without a leader

Status: current; one case is still open, and cannot be closed.

## How it showed

An independent check replaced three founders by three other nodes, and then started the founders together on old copies of their disks.
They served old rows and acknowledged a write that was lost. That happened even when the true cluster could reach them.

## The cause

They started as soon as they had heard from each other. The true leader called only nodes that were not live, and a node counts as live for 5 s after it dies.
A `--join` that named a current node did not help either, because a member asked only those that its disk listed.

## The fix

- The leader also calls the nodes that are drained, dead or removed, once a second. A member none of whose peers runs listens for 2 s before it starts.
  This depends on timing, so it only narrows the case. Beyond a hundred nodes, or with more than eight to call, the calls are too rare for it.
- A member that finds no leader asks up to ten nodes of its `--join`, and the members that those name.
  A node whose `--join` has changed already waits for one of them to answer. So an operator who points former members at current nodes makes them safe across a partition too.
- Current members do not follow such a second cluster ([610](610-never-follow-an-etcd-that-has-gone-back.md)).

`TestTrapFormerMembersAreCalledBeforeTheyStart` and `TestTrapAFormerMemberAsksTheNodesInItsJoin` show the first two. A restart of the whole cluster takes 2 s longer.

## What no rule can do

Take two histories that agree until the disks of nodes 1, 2 and 3 are copied. In the first, all three then lose power and restart. In the second, nodes 4, 5 and 6 join and replace them,
and 1, 2 and 3 later start on the copies, with their old command lines, while no message from another node arrives.
Disks, command lines and messages are the same in both. P6 requires them to serve in the first, so they serve in the second.

Only something that is not restored can tell the two apart: a changed command line, or an operator's word after every power cut.
We rejected the latter, since no cluster would then come back by itself. `TestKnownBugFormerMembersThatAreCutOffServeOldData` shows the case.
The same holds for a node that is alone and is given an old copy of its own directory, and for a cluster all of whose disks are restored.
