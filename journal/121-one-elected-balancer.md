# Move replicas with one elected balancer that edits the desired placement

Status: current.

## The problem

The map was edited only when a cluster grew to three nodes, and by `node remove`. A fourth node
got nothing. A dead node's shards stayed at two copies until someone noticed.

## Options

We weighed these on paper, and built the last.

| Option | Against |
|---|---|
| Each shard's leader moves its own replicas | Hundreds decide at once, on old counts, and all pick the same empty node. It needs damping, and cannot bound the moves in all. |
| A layout that is a function of the nodes: pools assigned afresh, or a hash | Assigning afresh moves nearly everything for one join. A hash is uneven at six replicas a node, and gives each node a dozen peers. |
| One elected balancer, which searches greedily from the present desired placement | One more elected role. It may stop short of the best layout. |

Its decisions are one function: it takes the nodes and each shard's desired placement, and returns
edits. A desired placement says which replica is still arriving or leaving, so the moves in flight are
in etcd, and a new balancer has nothing to recover. Each edit is guarded by the term, and by the
revision of the map that it was made from. The balancer asks only moving shards whether they have
arrived. With nothing to do it reads one key and the registry, every 0.8 s at three nodes and every 4 s
at 400, and does not plan.

It cannot oscillate, as each edit lowers a measure of imbalance: see the package comment. A new
cluster's layout is [pools](014-place-replicas-in-pools.md) followed by the same function until it makes no more edits,
so no data moves after founding.

## What pools give up

Fixed pools cannot take one more node evenly, so they are now only a preference. Of the moves that help
equally, the balancer takes the one that adds the fewest pairs of peers. If the limits forbid that one,
it waits. Beyond twelve nodes each may be a tenth off the mean; otherwise a newcomer would take a
replica from everyone. From the simulation, in one zone:

| Change | Replicas copied | The least | Peers: mean, most |
|---|---|---|---|
| none: 400 nodes, 800 shards | 0 | 0 | 2.0, 3 |
| one joins | 5 | 5 | 2.0, 6 |
| 100 join | 400 | 400 | 3.4, 8 |
| 40 drain | 240 | 240 | 4.1, 9 |
| one joins 50, with 1,600 shards | 85 | 85 | 2.4, 7 |
| one of 6 drains, with 24 shards | 16 | 12 | 4.0, 4 |
| each of 60 dies and is replaced in turn, with 240 shards in three zones | | | 6.2, 10 |

"The least" is what the newcomers end with, or the leavers had. The drain from six needs four more,
because the leaver's two peers have its shards already. Nothing moves data just to tidy pools, so a fleet
that has turned over has three times the peers, and three times the pairs of disks that share a shard.

## Dead is not removed

A replica that has crashed waits to hear from its peers ([12](012-ask-peers-after-a-restart.md)). `node remove`
ends that wait, on an operator's word. A timeout must not end it, because a node that is only cut off
may hold acknowledged writes and votes. So a dead node is replaced by ordinary changes of membership,
which need a majority, and by nothing else.

With more than a quarter of the nodes down, none is declared dead. Losing one zone of three would
otherwise put half as much data again on nodes that have just been given half as much traffic again.

## What went wrong

The first version repaired a shard that was already moving. In the simulation that left shards with two
replicas arriving and one old copy, which the balancer then took for having no majority. Now a shard makes one move
at a time, and only that move's target can be changed.

Leaderships cannot be evened out between pairs of nodes. With 3, 2 and 1 of them along a chain of peers,
no single leadership transfer helps. They are passed along the shortest chain.

## Not done

Bytes and the sizes of machines are not weighed. A move to a node that is live and has free disk space,
but never catches up, waited for ever at first; see [161](161-three-unbounded-waits.md).
