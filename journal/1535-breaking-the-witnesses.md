# Breaking the witnesses of the time

Status: superseded by [1710](1710-a-fixed-quorum-of-registers.md).

Someone who wrote none of it attacked `d1aa952` and `11e74c6`, with real processes on busy cores, beside `4942465`. One failure is fixed in [journal 1534](1534-a-node-that-probes-but-cannot-be-asked.md).

## Stale reads

The three cases that journals [1530](1530-the-timekeeper-asks-whoever-may-be-ahead.md) and [1531](1531-witnesses-from-every-shard.md) found by reading are real. Each needs machines that are frozen with all their clocks. Journals [1536](1536-every-host-as-a-witness.md) to [1538](1538-a-restarted-node-waits-out-the-limit.md) have the fixes that were tried later.

- A frozen majority of every shard misses a `CREATE TABLE` by the other nodes (`TestKnownBugAFrozenMajorityMissesAChangeOfTheCatalog`).
- A gateway that has missed a move, and is frozen with the shard's leader, reads an old value (`TestKnownBugAFrozenGatewayWithAnOldShardMapServesAStaleRead`). That is two nodes of four, and no majority of the shard.
- A node that restarts forgets how far it had got, so a woken timekeeper vouches for a lower time (`TestKnownBugANodeThatRestartsForgetsTheTimeThatHasPassed`). This test shows it in the clock alone.

## What the shards that have a majority now pay

Each figure is from one run.

| Fault | `4942465` | Now |
|---|---|---|
| One node of five is dead | 2 ms at the median | The same |
| Another, which shares a shard with it, runs for 30 ms in every 230 | 7 ms at the median | 83 ms: every statement waits for that node |
| Two nodes of seven die | 0.2 s at worst | A pause of 5.9 s |
| Then any third node is slow in that way | 4 ms at the median | 81 ms |
| Or the timekeeper restarts | No pause | A pause of 8.3 s |
| Or each timekeeper in turn restarts, 5 s apart | No pause | Statements get 57P03 |

Each new timekeeper waits again for nodes that died long ago, since the timestamp limit does not say who has samples (`TestKnownBugEachNewTimekeeperWaitsAgainForADeadNode`).
So a rolling restart should wait until a shard that has lost two nodes is repaired.

`TestANodeCostsNoMoreInALargerCluster` sends statements through one node, and counts the connections of the node that has fewest. So it does not see that a gateway now speaks to most nodes.

## What held

No statement failed, or took over 0.2 s, in a rolling upgrade of five nodes from `4942465`, or in a drain and a split beside a paused node.
