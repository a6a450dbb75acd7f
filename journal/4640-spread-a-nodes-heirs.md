# A failed node's shards go to several heirs

Status: current.
Subject: Placement and leadership.

**The problem.** An independent check killed one node of nine, which led 4 of 36 shards. All four went to one peer, which then led 8, while the third node of the pool still led 4.
So one failure doubled a machine's work as a leader, at any size of cluster.

Of two followers with equal logs, the one that the placement lists first wins the election. We call it the *heir*. A node that stops hands its shards to their heirs too.
`initialSets` listed the same follower second for every shard of a leader, and no later plan looked at the order of the followers.

**Our wrong guess.** Comments in `initialSets` and in `election.go` both said that the order spreads a failed node's shards. `initialSets` rotates the followers by leader, which gives different leaders
different heirs, and each leader just one. No test counted heirs.

| Option | Result |
|---|---|
| Alternate the order at the founding only | Not built. Existing clusters would keep their single heirs, and moves and splits disturb the order. |
| Break an election's tie by a hash of the shard | Not built. It needs no edits, but is even only on average: of nodes that lead two shards, half would have one heir, and of those that lead four, five in eight would give one peer three or all. Two releases would also disagree on the winner during an upgrade. |
| Larger pools, so that a node has more peers to inherit | Not built. It moves data, and more pairs of failures would stop some shard. |
| **A last stage of `Plan`, which swaps the two followers** | The four shards go to two peers, two each. No replica and no leadership moves. `Bootstrap` runs `Plan` to its end, so the founding needs no code of its own. |

**The rule.** The stage swaps a shard's followers if its heir would inherit at least two more of that leader's shards than the other follower. Each swap lowers the sum of the squares of those counts, so the swaps end.
Then no node is heir to more than half of another's shards, rounded up. The stage runs only when the plan has no other edit and nothing is moving.
An existing cluster pays one edit of the map for about half of its shards, once.

**What is left.** In a pool of three, each survivor still gets half as much again, so the manual asks for that headroom. The counts are of shards, and not of their load.
A follower with a longer log wins whatever the order, so under writes the spread is only likely.

`TestANodesShardsHaveSeveralHeirs` checks the rule at the founding, after a join and after a death. `TestSpreadingHeirsMovesNoReplicaAndNoLeader` starts from the old order.
