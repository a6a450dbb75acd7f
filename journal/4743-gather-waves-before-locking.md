# Gather the waves of a scan before its rows are fetched and locked

Status: current.
Subject: Foreign keys and constraints.

**The problem.** A cascading delete took 5.8 times PostgreSQL's time. A profile of the CPU had no part over a tenth, and we first concluded that nothing could be done. That was the wrong profile. Sampling the statement's goroutine, whether it ran or waited, put a third of the time into locking children, nearly all of it waiting.

The search for children has one span for each parent, and a scan takes 256 spans in a wave. Each wave's hundred or so entries went on by themselves: one round trip for their rows, and then one to each shard in turn for their locks.

| Option | Why not |
|---|---|
| Lock on all shards at once | Two statements that lock the same rows could then deadlock. |
| Larger waves | A round's memory is divided among its streams, and each is allowed some slack. |
| **A batch waits for further waves,** up to its size or 64 KB | Chosen. Only a scan whose rows are certain to be wanted does so, so a `LIMIT` reads no more than before. |

It serves any scan of many short spans, such as `DELETE … WHERE indexed IN (…)`.

Fourteen deletes of 10,000 parents and 5,000 children, in turn, on three nodes with 12 shards on four cores of a very busy machine:

| | Before | After |
|---|--:|--:|
| Milliseconds: median (range) | 374 (285 to 572) | 275 (188 to 358) |
| Calls to other nodes for locks | 370 | 100 |
| For rows | 82 | 14 |

The new code was quicker in all fourteen. Four larger deletes, just after the load, went either way: 495 to 774 ms before, and 511 to 734 after.

**What is left.** By that ratio it takes about four times PostgreSQL's time, and the aim was three. The waves still follow each other, and so do the shards of a batch of locks.
