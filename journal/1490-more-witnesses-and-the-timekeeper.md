# A majority of up to 15 nodes confirms the time, or else the timekeeper

Status: superseded by [1710](1710-a-fixed-quorum-of-registers.md).

## How it showed

[Journal 880](880-confirm-the-time-before-each-statement.md) left two cases open. Three machines of seven that were frozen with all their clocks confirmed each other's time.
So did two that then reached etcd but no third node. With real processes, such a pair served a stale read.

## The cause

Two witnesses were enough in a cluster of any size. With fewer, etcd was asked only for the schema's version, which says nothing of the time.

## The fix

- A round needs a majority of the nodes that host replicas, or seven others if there are more than 15. So some witness has the true time if fewer than half were frozen, and fewer than eight.
- With fewer answers, the node asks etcd for the timekeeper by a linearizable read, probes it, and raises its `Latest` to the answer. That corrects any lag, however small, unless the timekeeper was frozen too.
  A frozen timekeeper loses its role after about 2 s, if etcd and some other node are running.
- A node that no longer hosts replicas is dropped from the last round's witnesses. It went on counting toward the majority.

No message is new, so nodes of the last release answer as before. As gateways they keep the old rule until they are upgraded.

The tests are `TestThreeMachinesThatWereFrozenTogetherDoNotConfirmEachOther`, `TestTwoMachinesThatWereFrozenTogetherServeNoStaleRead`, `TestAFormerHostIsNoWitness` and `TestWhoConfirmsATime`.
The last had a row in which three nodes of 50 were a quorum. That was the bug, and the row now expects the opposite.
`TestAShardServesWhenMostNodesAndTheTimekeeperAreGone` shows that two nodes of seven still serve their shard.

## The cost

Throughput was not measured.

- With six hosts or more, a round asks three to seven nodes, where it asked two, and waits for the slowest. After 5 ms it asks one more for each answer that it lacks, where it asked one.
- With too few answers, each statement makes a second read of etcd and a probe, and waits while the timekeeper's role fails over. A node that cannot reach the timekeeper stops at once, where it served for up to 6 s.
- A group of three to seven nodes that is a minority now takes that slower path, after it has tried all the others. Without etcd it stops at once, where it served until its leases ended.

An independent check timed a statement that reads no row, on a busy machine, with three nodes left of 7 or of 12. The median was 4 to 5 ms, where it was under 1 ms.
The loss of the timekeeper held it up for 2 s, where the longest wait was 0.9 s. None failed.

## What is still open

| Frozen together | Test |
|---|---|
| A majority of the hosts, as the gateway last knew them | `TestMostMachinesThatWereFrozenTogetherDoNotConfirmEachOther` |
| Eight machines, in a cluster of more than 15 | `TestEightMachinesThatWereFrozenTogetherDoNotConfirmEachOther` |
| Fewer, if they reach etcd, and one is the timekeeper and still has the role | `TestAFrozenTimekeeperThatKeptItsRoleDoesNotConfirmItsTime` |

[Journal 1491](1491-a-woken-node-becomes-the-timekeeper.md) adds a fourth case.

These ways to close the rest were thought through, and not built:

- **The timestamp limit in etcd** is raised once a second, so it hides a shorter lag. A short lag is enough, if the freeze begins just before a cut-off leader's lease ends.
  To wait until `Latest` passes the limit is safe, but takes about 9 s a statement. And a frozen timekeeper raises nothing.
- **A majority of a committee,** such as etcd's voters, is again three machines. It would be safe only if each statement also told that majority its timestamp before it answered.
  That doubles the round trips, puts every node's rounds on five machines, and has no committee with an external etcd.
- **No choice of witnesses is enough,** while they are chosen without regard to the shard. Two nodes that hold a shard's majority must go on committing with etcd and the timekeeper alone (O9), and a commit writes nothing to etcd.
  Nodes that were frozen meanwhile, and hear from none of those three, see just what they would see had no time passed. So they must either always hear from the timekeeper, which can be frozen itself, or from the shard's majority.

A full fix would have each read hear from a majority of its shard, and start again if that has committed above its timestamp before it began. That changes the protocol, and gives up reads under a lease.
