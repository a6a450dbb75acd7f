# Shuffle with one call for each pair of nodes, and relay the owner's polls

Status: current.

## The problem

Builds had run on five machines at most. We read one from `CREATE INDEX` to its end, and counted for 400 two-core machines,
800 shards and 300 million rows. The counts are arithmetic. On those machines a small call costs 160-600 µs of CPU,
and bulk 5-10 ms a megabyte. Deriving, sorting and writing a machine's entries takes one or two CPU-seconds.

| On any machine | Before | Now |
|---|---|---|
| Connections opened for the shuffle, and as many accepted | 800, for 14 KB each | 0 |
| Calls for it, and as many served | 0 | 399, for 28 KB each |
| Connections for copies of the files | 4, for 3 MB each | 4 |
| Files | 6 ingested, a spool for each task that spills | the same |
| Buffers of a scan | 800 of 10 KB | the same |
| Forced flushes | 2, or 3 if unique | the same |

| Calls from the owner | Before | Now |
|---|--:|--:|
| Sample, and check of free disk space (from the gateway) | about 50, and 400 | about 15, and 20 |
| Fence, pin, unpin | 800 each | 20 each |
| Scan, load, verify | 800 each | 20 each, and then polls |
| Progress, each second | 500, all at one moment | the same polls: 40 |
| Closing | 400 | 20 |
| The unique check: fence, search, closing | 2,000 | 60 |
| Rollback: discard. Removal: fence, remove | 400; 1,600 | 20; 40 |
| A build of 15 s, in all | about 13,000 | about 800 |

A drop calls no shard until its removal. `check_index` is a scan and a shuffle, and is counted as those are.
etcd gets about ten writes for a build, and five a second for progress, at any size. A build has ten rounds in which it waits for the slowest node:
four waits for leases, fence, pin, scan, load, verify and unpin. A unique index adds two.

The connections were the worst. At about seven round trips each, they would cost a machine 1 to 3 CPU-seconds, and none of it was paced.
And the pace charged each wait for the network as up to 2 ms of work. 800 of those, at an eighth of a core, is 13 s.

## The shuffle

| For one machine, at 0.4 ms a call and 7.5 ms a megabyte | Calls | MB | CPU, s |
|---|--:|--:|--:|
| A call for each destination and node | 800 | 11 | 0.40 |
| **A call for each pair of nodes** | 400 | 11 | 0.24 |
| Two levels, 20 by 20 | 40 | 22 | 0.18 |

Two levels would save 0.06 s. For that, a lost machine would hold entries of 19 others, and at 30 billion rows the bytes would count twice. We did not build it.

Pulls are now calls, on the connection that the traffic uses, in pages of 128 KB. The first destination to ask a node asks for the machine's other
destinations too, if all their entries there are few. So small exchanges take one call, and large ones full pages: at 30 billion rows, 22 for each
pair. Nothing more is stored, as it would be with an inbox for each machine. Each destination takes the nodes in a random order, four at a time. The
first call to each node counts as work against the pace's share, and time spent waiting does not.

## The owner

The job's owner had a blocking call for each task, and a control loop for each node. Now there is one message, the poll. It lists the tasks
that a group of nodes should be doing, and is answered when they are done, or after an interval. Package `relay` takes it to one node of
each group of about √N, which asks the others. Whoever does not answer that way is asked directly. Fences and pins go the same way.

A load is told every shard's scanner by name, in 2 KB. The old list of exceptions assumed that all nodes had the same map, and replicas now move.

## Measured

`bench/many-nodes.sh`: 200 processes on 18 cores, 800 shards, no traffic. One run each; [the output](../bench/results/shuffle-200-nodes.txt) is kept.

| | Before | Now |
|---|--:|--:|
| Index on an empty table, twice, s | 0.67, 0.46 | 0.32, 0.28 |
| Its drop, s | 0.13, 0.12 | 0.12, 0.13 |
| Index on 6 million rows, s | 8.5 | 3.7 |
| CPU of all nodes meanwhile, s | 152 | 66 |
| Pulls | 160,000 connections | 39,800 calls |
| A unique index, s | 10.1 | 3.2 |

## Not done

**The barriers between the phases stay.** A load cannot finish before the last scan, and a machine that is slow in one phase is slow in the next.
Pushing while scanning would hide only the pulls. It would also need a second way for a destination that has moved. The profile in `ledgerline.jobs`
gives each phase's median and slowest task, so a run on many machines will show what the barriers cost.

**A shard was still one task** (until [174](174-helpers-within-a-build-task.md)). At 30 billion rows a machine with two shards uses two of its 16
cores. At 2 µs a row that is 75 s for each, or 150 s at the pace's minimum share of one core. (Since [174](174-helpers-within-a-build-task.md) a task
has helpers.)
