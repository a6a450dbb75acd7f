# An excuse needs a voter that has caught up

Status: current. It corrects [2121](2121-shun-a-silent-peer.md).
Subject: Recovery from old, empty, full and corrupt disks (bug).

An independent check read the recent changes below SQL for ways to lose data or give a wrong answer. It found one.

## Two survivors that forget in turn

2121 says that two old disks stop a shard as they did. That held only if both nodes were recovering at once.

1. B and C commit a write. C is lost, A catches up, and both excuse C.
2. A starts on a copy from just before, which its disk epoch cannot tell from a crash. It takes its minimum log position from B.
3. B loses its disk before A has caught up. A is running, so B's excuse counts. And A lowers its position to B's empty log.

They then elected A, which overwrote the write, in four runs of four. C still had it. Two lost disks are beyond what is promised, but before shunning the shard would have waited for C.

Two older rules assumed that a recovering replica hears from every voter: a peer that is behind reports its log's true end, and a position falls when its holder's log shrinks. The model checks one recovery at a time, so it could not show this.

**Until a replica that has started by an excuse hears from that voter, its position does not fall. While it reports a log below that position, it also says that it is recovering.**
`TestTrapSurvivorsThatForgetInTurnOverwriteNothing` fails without either half: without the second, another crash of A is enough. In a trial, the shard went on with the write once C was back.

The cost: if A crashes, and B then loses an unsynced entry in a power cut before A has it, the shard waits for C, as it did before shunning. A new field in the response would have done too, but this needs no change of format.

## What held

Each was run once, on small clusters.

| Hypothesis | Trial |
|---|---|
| A split by files loses or repeats versions | Parts of 2 KB under writes. The driver's node was killed twice between delivery and logging, once with its disk, and a follower once. 23 old snapshots and two indexes agreed with a model, also with each node down in turn. |
| One that 32c6bd69 began goes wrong when files take over | The same, through a rolling upgrade in mid-copy. |
| A late replica resurrects rows from a peer that has collected its garbage | A node was down from mid-copy until after a drop, a `TRUNCATE`, a build and a `VACUUM`, with a retention of 2 s. It fetched 159 parts, and led a child. |
| Listed keys, heads for `min` and `max`, prefetched probes or reading ahead give a wrong row | 7,500 random statements beside PostgreSQL, across a split: bounds at the edges of integers' encodings, NULLs, descending and composite keys, own writes, old snapshots. A third ran with invariants and a long lead. A few more had rows of 1 MB. |
| The new sort or the batch's keys make an index that lies | 18 builds of 135,000 rows, with 16 shapes of key, half of them after a split. `check_index` found nothing, and the rows' order was PostgreSQL's. |

These were only read, and nothing was found: reads ahead of their round beside concurrent commits, overlapping rounds, the wall clock's skips, `Settled`, a held shard's leadership, the packed map, and errors in a group of ingests.

## Next

Give the model of recovery a second failure that comes before the first replica has caught up.
