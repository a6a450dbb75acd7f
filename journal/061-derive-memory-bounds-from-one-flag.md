# Derive every memory bound from --memory

Status: current; [86](086-bound-large-commits-and-statements.md) and [109](109-packed-writes.md) lower the charge for a write, and [240](240-remove-mechanisms-that-gain-nothing.md) merges the budgets into one quota type.

## The problem

`--memory` was divided among the store, sorts, uncommitted writes and builds. Much else was bounded by constants:
2,000 connections, 8 MB for each scan, 128 MB of Raft backlog, 16 MB of log cache. Go's limit is soft. Near it the
process does not die: the garbage collector runs without a pause, and the node loses its lease. The figures are from the
runs of [60](060-admission-gate.md).

## What follows `--memory` now

| | Share | When the share is used up |
|---|---|---|
| Connections, at 64 KB each | 30% | 53300 |
| Pages of long scans | 8% | Pages shrink, down to 64 KB a round. Then a new long scan gets 53200. |
| Large commits that a gateway has under way | 1% | They wait their turn. One that is larger goes alone. |
| Raft's backlog; from it, the log's cache and what is in flight to a follower | 5% | A large commit waits at the leader. |

A scan's first round is 64 KB and is free, so that short scans are never refused.

The shares add up to more than the heap. Shares that summed to the heap would make all of them tiny.
Instead new statements wait, and are refused, while the heap has less than a fifth of its live size to grow by.
That first refused at once, and a lone client's COPYs were refused on a 192 MiB node. Now a statement waits up to
500 ms, while collections are forced.

The transport's queues are still constants, of 32 MB and 64 MB. What can be put in them is bounded by the shares above.

## Large transactions

A transaction was charged for its buffer only. Its commit is also in a message, in the leader's log, in the messages
to two followers, and in three stores' batches. We had three gateways each commit the largest transaction that they
would take, again and again:

| Charge for a row | Rows | `--memory` | Highest resident |
|---|---|---|---|
| its bytes + 320 | 60,000 narrow | 256MB | 301 MB |
| twice that | 140 of 100 KB | 256MB | 265 MB |
| twice that | 640 of 100 KB (64 MB) | 1GB | 1,205 MB |
| 4 × its bytes + 480 | 26,000 narrow | 256MB | 250 MB |
| 4 × its bytes + 480 | 70 of 100 KB | 256MB | 253 MB |
| 4 × its bytes + 480 | 640 of 100 KB | 2GB | 2,037 MB, and in a second run 1,967 MB |

We kept the last. It costs capacity: a node needs nearly 2 GB for the full 64 MB. The other way was for shards to
bound what they hold of others' commits. But prepares that wait for memory on several shards can deadlock.

At 64 MB the bound only just holds, or just fails. Those runs also moved leaders, and sent snapshots. One write of the log
took over a second on the shared disk, which counts as a slow disk; and the log is cut back at 96 MB, which is less than
two such commits. [86](086-bound-large-commits-and-statements.md) deals with that.

A transaction may use the last quarter of the share for uncommitted writes only in proportion to what it already holds.
Otherwise newcomers take what a nearly finished COPY needs.

## Under an index build

The Tallow run, on two million rows and three nodes of 256MB, had nothing refused. But one node reached 262 MB. We took 10 MB
from the store's share, and two more runs stayed under 243 MB. The first of those stalled twice for over 9 s, without an error. The
machine's disk was under heavy pressure just then, and the second run did not stall. We did not find the cause for certain.

## Bugs found by reading

- `Propose` refused every command once the backlog was over its bound: lease renewals too, and the COMMIT of a small
  transaction. No test had more than one kind of command in a backlog. Now it refuses nothing, and only large attempts wait.
- A shard with 2,048 commits in flight failed the next with 53000, be it the COMMIT of a long transaction. The gateway now tries again.
- Large calls could keep a connection's queue full, and heartbeats were then dropped. One-way messages now have extra space
  in the queue.
- The benchmark's loader gave up on 53200.

We did not see any of the first three happen.
