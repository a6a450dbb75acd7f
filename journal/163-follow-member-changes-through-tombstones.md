# A recovering replica follows changes of members through its peers' tombstones

Status: superseded by [200](200-record-voters-before-changing-them.md).

[160](160-old-disk-bugs-after-a-move.md) fixed two ways to lose writes where moves meet old disks, and left a third. Three in one place meant that we had
cases and no rule. So we wrote the rule down, in `replica/hearing.go`, and looked for where the code fell short of it.

## The rule

A change of members is in the logs of a majority of the voters before it. A replica that logs a change knows that the previous change is committed. So a chain of changes leads
from any old set of voters to the present one. A replica that may have lost data must follow that chain to its end, and get a recovery response from every voter there. Those
voters are its recovery quorum. Whatever breaks the chain is a way to lose writes.

## What broke it

In each, a shard moves from nodes 1, 2, 3 to 1, 2, 4. Nodes 1 and 4 acknowledge writes, and 1 comes back with a disk from before the move while 4 is down.
Each has a test in `replica/moved_test.go`, which lost the writes before the fix.

| The chain ended because | Fix |
|---|---|
| Node 3 had erased what it knew, and the map had assigned the shard to it again, so it passed for a lost disk. | A replica leaves a tombstone that names its successors before it erases itself. |
| Node 3 had been drained and removed, and nobody waits for a removed node. **This one needed only a disk that is known to be old.** | When a voter's response says nothing of the members, every node in the map must respond. |
| Node 3 had lost its disk, and the map was already moving the shard off node 4. | The nodes that are leaving count as in the map. |
| Node 2 had logged the whole move, but not applied it, as when it waits for an SST set. It reported the old members. | A recovery response reads the members from the log: those committed, and those only logged. |

Two more came from the rule alone, and have no test of real hosts.

- With four voters one could stay silent. But the next change may have made them three, or the silent one may be a leader that still counts forgotten acknowledgements. Now all
  must respond.
- A replica that was slow to apply could erase itself on hearing of an earlier removal, after it had been taken back. It now goes by its log.

## Options

Weighed by argument.

| | Against |
|---|---|
| Always wait for the whole map, and keep no tombstone | A dead newcomer would hold up every restart. And a leader with a stale map can move a shard where the map does not say. |
| Tombstones alone | A removed node, or a lost disk, has none. |
| Report a disk epoch at each change, so that such a disk is known to be old | It puts etcd in Raft's path. And the second case above is a disk known to be old. |

We use tombstones, and the map only where one is missing. An erasure costs a flush of the store, and leaves a few bytes for good.
If a replica crashes while the shard briefly has four voters, it now waits for a dead one, as it would have just before the promotion.

## A wrong guess

We thought that only other replicas needed to read a tombstone. The first test still failed. Node 3 had been moved back and was empty. It took its minimum log position for a
vote only from its stale peers' logs, and so voted for node 2. A replica's own tombstone now counts toward that minimum too. The first model had missed the case, because in it
only the recovering replica lost data.

## The model

`replica/hearing_model_test.go` makes every history of two moves on four nodes, the second of which may be a move back or begin before the first ends. Each entry reaches any majority.
In each state it gives each node each older disk, lets each set of peers answer, and asks the shipped code whether to start. A voter that starts must have heard all the others,
and any replica's minimum log position must cover what it acknowledged.

That holds in 20,398 states where nodes that left lose their disks or are removed, in 8,865 where the leader's map is stale, and in 39 of a cluster that grows from one.
Without the tombstones, the leavers or the logged changes, it finds a counter-example. It has no terms, and no entries that are lost uncommitted.

## An SST set's holders

A holder that left, was erased and came back during one delivery was still counted ([161](161-three-unbounded-waits.md)). The leader now asks the holders itself,
and logs the SST set only if it has proposed no change of members since it asked. That is one more round trip for each shard in a build. The test failed first.

## Runs

`torture --moves --light` passed seeds 15081 to 15083, and 15084 to 15086 with only kills, old and empty disks and isolation; 90 s each.
So did 15087 and 15088 with plain `--moves`, and 15089 with `--fleet` and those few faults. Such runs had passed before the fixes too, so they show only that the new waits end.

## What is still assumed

- Where a tombstone is lost, the map must name the voters. The model shows the loss if a leader has also moved the shard by a stale map, and a test keeps that example.
  The balancer also drops a newcomer that dies from the map at once, though it may have just been promoted.
- A node that has lost its tombstone, and that the map does not name, can be misled by a peer with an old disk into too low a minimum log position. The model found that too. It
  needs two nodes that have lost data, so we left it.
