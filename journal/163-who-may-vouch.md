# Who may vouch

[160](160-old-disks-after-a-move.md) mended two ways to lose writes where moves meet old disks, and left a third. Three in one place meant that we had
cases and no rule. So we wrote the rule down, as [`replica/hearing.go`](../internal/replica/hearing.go), and looked for where the code fell short of it.

## The rule

A change of members is in the logs of a majority of the voters before it. Whoever logs a change knows the one before to be committed.
So a trail leads from any old set of voters to the present one. A replica that may have forgotten must follow it to the end, and hear from every voter there.
Whatever breaks the trail is a way to lose writes.

## What broke it

In each, a shard moves from nodes 1, 2, 3 to 1, 2, 4. Nodes 1 and 4 acknowledge writes, and 1 comes back with a disk from before the move while 4 is down.
Each has a test in `replica/moved_test.go`, which lost the writes before the fix.

| The trail ended because | Fix |
|---|---|
| Node 3 had erased what it knew, and the map wanted it again, so it passed for a lost disk. | A replica leaves a note of its successors before it erases itself. |
| Node 3 had been drained and removed, and nobody waits for a removed node. **This one needed only a disk that is known to be old.** | When a voter proves nothing, every node in the map must report. |
| Node 3 had lost its disk, and the map was already moving the shard off node 4. | The nodes that are leaving count as in the map. |
| Node 2 had logged the whole move, but not applied it, as when it waits for a piece. It reported the old members. | A report reads the members from the log: those committed, and those only logged. |

Two more came from the rule alone, and have no test of real hosts.

- With four voters one could stay silent. But the next change may have made them three, or the silent one may be a leader that still counts forgotten acknowledgements. Now all must report.
- A replica that was slow to apply could erase itself on word of an earlier removal, after it had been taken back. It now goes by its log.

## Options

Weighed by argument.

| | Against |
|---|---|
| Always wait for the whole map, and keep no note | A dead newcomer would hold up every restart. And a leader with a stale map can move a shard where the map does not say. |
| Notes alone | A removed node, or a lost disk, has none. |
| Report a stamp at each change, so that such a disk is known to be old | It puts etcd in Raft's path. And the second case above is a disk known to be old. |

We use notes, and the map only where one is missing. An erasure costs a flush of the store, and leaves a few bytes for good.
A crash in the moment of four voters now waits for a dead one, as it does a moment earlier.

## A wrong guess

We took the note to be for others to read. The first test still failed. Node 3, moved back and blank, had a floor made only of its stale peers' logs,
and voted for node 2. The note is now its floor too. The first model had missed that: it made only the asker forget.

## The model

`replica/hearing_model_test.go` makes every history of two moves on four nodes, the second of which may be a move back or begin before the first ends. Each entry reaches any majority.
In each state it gives each node each older disk, lets each set of peers answer, and asks the shipped code whether to start. A voter that starts must have heard all the others,
and any replica's floor must cover what it acknowledged.

That holds in 20,398 states where nodes that left lose their disks or are removed, in 8,865 where the leader's map is stale, and in 39 of a cluster that grows from one.
Without the notes, the leavers or the logged changes, it finds a counter-example. It has no terms, and no entries that are lost uncommitted.

## A piece's holders

A holder that left, was erased and came back during one delivery was still counted ([161](161-three-waits-without-an-end.md)). The leader now asks the holders itself,
and logs the piece only if it has proposed no change of members since it asked. That is one more round trip for each shard in a build. The test failed first.

## Runs

`torture --moves --light` passed seeds 15081 to 15083, and 15084 to 15086 with only kills, old and empty disks and isolation; 90 s each.
So did 15087 and 15088 with plain `--moves`, and 15089 with `--fleet` and those few faults. Such runs had passed before the fixes too, so they show only that the new waits end.

## What is still assumed

- Where a note is lost, the map must name the voters. The model shows the loss if a leader has also moved the shard by a stale map, and a test keeps that example.
  The balancer also drops a newcomer that dies from the map at once, though it may have just been promoted.
- A node that has lost its note, and is not wanted, can be misled by a peer with an old disk into too low a floor. The model found that too. It is two nodes that have forgotten, so we left it.
