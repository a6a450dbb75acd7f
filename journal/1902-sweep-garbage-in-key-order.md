# Sweep garbage in key order, paid for by the writes, and compact where it pays

Status: current.
Subject: The storage engine and bulk loads.

It replaces the queue of garbage of [99](099-cheaper-garbage-collection.md).

## The problem

On each replica, an overwritten version cost a record, its flush, reading it back and a deletion at a random place: about 6 µs. A deleted row or index entry cost a search as well, about 20 µs.
And a deletion frees nothing until a compaction comes. A queue of 100 rows stayed 32 times as slow as a new one, and deleting nine rows in ten freed no space.

## The options

| | |
|---|---|
| Drop versions in compactions | Pebble has no filter, and we do not fork it. See also [1900](1900-keep-the-layout-and-put-memory-in-front.md). |
| Rewrite a span, and swap it in by an excise | It would lose the writes made meanwhile, so applying would have to stop, for a flush too. |
| Keep the queue, and sort more of it at once | The record and the search stay. |
| Sweep an index when a fifth of it is garbage | Bursts of minutes, and it needs each index's size. A benchmark would end before it paid. |
| **Sweep all the time, a few steps for each expired version** | Taken. A step costs 0.55 µs on uncached rows, and a sorted deletion 0.6. |

We had guessed 0.15 µs for a step, and eight steps for each version. At the measured price we took about six, which leaves about a twelfth of a large, busy index as garbage. That is the cost of this design.

The counts must survive a crash, or a large DELETE before one would never be collected. Sweeping everything after each start would read the whole disk. So a count is stored ahead, at twice its value, which takes a dozen records for 5 s.
A count is named after the end of its period. At first a lap began only when the safe point had passed that, and `TestOldVersionsAreCollectedOnEveryReplica`, whose safe point stands still, failed.

## Healing

A scan that passes far more of Pebble's entries than live keys notes its span, which is swept out of turn. A sweep notes the spans that are a quarter deletions or more. Such a span is compacted, 64 MB at a time, once
the bytes to be freed and the scans' wasted steps outweigh its files and a flush. So the work wasted before a compaction is about that of the compaction. `VACUUM FULL` is the same sweep with no regard for cost.

| With a retention of 5 s, after 15 s of rest | Before | After |
|---|--:|--:|
| Taking a job from a queue that 100,000 have passed, against a new one | 32 times | 0.6 ms against 0.5 |
| Files left of 190 MB, after deleting nine rows in ten | about all | 19 MB |

## What it costs

The first profile showed no gain at all: the sweep took 3.5% of the CPU, where the queue had taken 3.2 to 4.0. Each step of the safe point gave every replica 4,096 steps for nothing, so that idle shards finish.
With a retention of 5 s, those were more than all that the writes had paid for. They now only make up a shortfall.
Then it took 2.5%, and the records no longer pass through the memtable. That is a smaller gain than the three quarters that we had calculated: in a node, a step costs about 1 µs. The healing is the larger one.
