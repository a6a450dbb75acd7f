# Count a peer's separate stalls, and hand no shard to a node that still holds it

Status: current. It adds to [281](281-peers-judge-a-slow-node.md).
Subject: Placement and leadership.

The goal: when one of five machines dies, pauses or stalls in bursts, at 80% of what four can serve, no request on another node fails, the slowest takes under 0.5 s, and p99 is back within 3 s.

## A node that stalls in bursts

Stopped for 0.2 s of each second, a node delays two pings in ten. 281's rule looks at the upper quartile, and so missed it. A higher percentile would still take three periods, or 9.6 s.

A peer is now also slow if three *separate* delays within those 9.6 s were each above twice the other peers' worst round trip, plus 50 ms. A delay is a peak of the round trips, measured from the low before it.
One long pause therefore counts once, and so does one long write to its disk. Comparing with the others' *worst* keeps a machine on which all nodes are noisy from a verdict. In nine trials on such a machine, only the three that stalled were called slow.

Three stalls a second apart take 2.2 s, which is this rule's floor. The node then waited another second, as for any unfitness, and now does not.

## Measured

`bench/stress -nodes 5 -shards 20 -probes=false -share 0.64 failover`, at about 8,600 requests a second. The five nodes and the clients shared four cores of a busy machine, so a lost node took no capacity with it,
and p99 was 20 to 55 ms before any fault. The versions did not take turns. **No request failed in any trial.**

| Fault | Slowest, ms | p99 back after, s |
|---|---|---|
| Kill | 74, 166, 573 | 0, 0, not in 9 |
| Pause | 473, 477, 487 | 0.5, 0.5, 0.5 |
| Stall, before | 305, 331, 339 | never |
| Stall, with the new rule | 253, 274, 325 | 3.5, 3.5, never |
| Stall, also handing on at once | 278, 280, 311 | 4.5, 9, never. In the first two the last stall showed at 2.5 s, and the later peaks were of 72 and 100 ms. |
| Beside builds of 300,000 rows: kill | 128, 360 | 0, 0.5 |
| pause | 509, 561 | 1, 0 |
| stall | 700, 729 | 0, 4.5 |

Beside the builds, p99 was 80 to 350 ms before the fault, so its return says little. The slow kill stayed slow after the node's return, and was not traced.

Each "never" with the new rule is a run's first trial. We suspected its victim's role as the timekeeper. But no peer is judged before its connection has 96 samples, and that trial begins 4 s after the load.
That stays, since a node that has just started is slow for reasons that pass.

So the goal is nearly met on a calm cluster, and missed beside a build. A pause costs 0.3 to 0.4 s of silence before any suspicion, which leaves no slack. The next step is a run on separate cores, and then a tick of 50 ms in the failure detector.

## A restart stalled sound shards

[1562](1562-breaking-the-comparison-of-shards.md) found that a restarted node got its leaderships back before it had compared its shards. It feared that a held replica which declines could wait for ever on a broken leader, and asked for a second flag between replicas.
None is needed. The comparison calls that leader anyway, so the replica declines only until such a call fails. With the comparison delayed, a read got 57P03 before, and now none does.
That overlooked a comparison in which every call succeeds, and which finds that the shard has lost writes. Until the loss was announced the replica declined, and an unfit leader kept its place. It now accepts such a shard, and holds it.

## On separate cores

With two cores for each node on a quiet machine, at about 33,000 requests a second, no request failed in twelve trials ([raw results](../bench/results/failure-at-peak.txt)). Each victim was the timekeeper.

| Fault | Slowest, ms | Beside builds | p99 back after, s | Beside builds |
|---|---|---|---|---|
| Kill | 335, 415 | 376, 419 | 1, 1 | 1, 1 |
| Pause | 475, 493 | 389, 507 | 1, 1 | 1, 1.5 |
| Stall | 224, 239 | 229, 236 | 2.5, 2.5 | 2.5, 3.5 |

The 0.73 s above did not recur, with no change to the failure detector. One trial misses the goal by 7 ms, and one by half a second. The shorter tick is still the next step, and would take at most 50 ms off a pause.
