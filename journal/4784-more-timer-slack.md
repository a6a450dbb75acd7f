# A node's timer slack is 1.5 ms

Status: current. It changes [91](091-wake-fewer-threads.md) and [1941](1941-the-path-from-socket-to-shard.md).
Subject: Pacing a build.

## The problem

A build lives on the cores that the traffic leaves, and half of peak traffic takes 72% of them, much of it in waking threads. So a tenth less CPU for the traffic is about a quarter more for the build.
An independent check on a quiet machine (three nodes on eight cores, 10 million rows) raised the slack from outside during builds:

| Slack | Build, s | p99 of writes, ms | Builds within the limits |
|---|--:|--:|--:|
| 0.5 ms | 3.2 | 8.1 | 6 of 7 |
| 1.5 ms | 2.5 | 8.2 | 5 of 7 |
| 2 ms, in another series | 2.5 against 3.6 | 9.8 against 8.4 | 2 of 4 |

## What we measured

On a busy shared machine, so only roughly: three nodes on four cores at 7,000 requests a second, two turns of 4 s.

| Slack | Cores for each node | Median read, ms | Median write, ms |
|---|---|---|---|
| 0.5 ms | 0.85, 0.86 | 0.53, 0.49 | 2.3, 2.1 |
| **1.5 ms** | 0.82, 0.76 | 0.62, 0.49 | 2.4, 2.1 |
| 3 ms | 0.74, 0.71 | 0.56, 0.60 | 2.4, 2.6 |

A lone client's insert took 1.89 and 1.52 ms with the old slack, and 1.83 and 1.49 with the new. p99 was all noise.

## What we chose

1.5 ms, always. [1941](1941-the-path-from-socket-to-shard.md) rejected 2 ms for its median read, which rose by 0.13 ms; the build's time now weighs more.
To raise it only during a build, an unprivileged node would have to signal each of its threads, since a thread can set only its own. It would also make requests slower during the build than before it, which is what a build must not do.

The whole of this and [4780](4780-workers-copy-the-files.md) to [4783](4783-a-load-does-not-wait-for-its-slowest-copy.md), in three turns on that machine with 4 million rows, took 2.5, 3.1 and 3.2 s against 6.8, 2.4 and 2.7 before.
p99 of writes during the build was 16, 21 and 15 ms, against 39, 42 and 17. But before the build it was 14 to 31, so that shows no gain in time, and at most hints at less harm.
