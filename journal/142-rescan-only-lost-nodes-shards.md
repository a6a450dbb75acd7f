# Have the job owner name unreachable nodes, and rescan only their shards

Status: current.

## The problem

Every destination needs something from every machine. So all 800 destinations are affected by one lost machine, and of 160,000 pairs some will have a brief failure with nothing
lost at all. Reading the code showed three costs. We did not measure them before the change.

- A destination gave up on a scanner at its first failure, and the next replica scanned again. With enough pairs, each shard is scanned three times.
- It turned to that replica only after asking all other nodes, so the new scan began late.
- Each phase gave its tasks to the lost machine again, and waited for it to fall silent.

## What we do

The owner's polls name the nodes that it cannot reach. A destination keeps retrying any other node for five seconds, which covers a slow first contact. If the node is one of
those named, the destination turns to the next replica at its first failure. Tasks go to silent nodes last. A load goes first to the node that scanned its shard, and a
verification to the one that loaded it.

Keeping a second copy of each scan would avoid the new scan. It would double the bytes of every build, to save a few seconds in a rare one.

## Measured

100 processes, 200 shards, 8 million rows, no traffic. One node was stopped and another killed, at the same moment. [One run each](../bench/results/shuffle-faults-100-nodes.txt).

| Faults | Backfill, s | Until readable, s |
|---|--:|--:|
| none | 0.57 | 0.88 |
| during the scans | 2.95 | 10.1 |
| during the verification | 2.60 | 10.2 |

The backfill pays for finding out that a node is silent, once or twice. The rest is the lost nodes' lease of 10 s, which runs out meanwhile. Both indexes equalled the table.
Faults during the pulls are in `test/backfill`, on three nodes; we did not time one at this size.

## A machine that is only slow

One at half speed still doubles a phase. A replica that took over one of its two tasks when the median ended would finish at 1.5 times the median, by arithmetic. That gains a
quarter, and the owner cannot tell such a machine from one whose pace has been cut to protect its clients. A second replica still starts the same task only at twice the median
and two seconds. (Since [175](175-race-a-slow-machines-tasks.md) it starts earlier.)
