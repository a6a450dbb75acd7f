# Commit a hot row's waiting updates as one speculative batch

Status: replaced by [270](270-release-row-locks-at-the-prepare.md).

## The problem

A write that changes an index entry held its row's lock for three round trips: the grant, the prepare, replication, the prepare result, the outcome.
A transaction that goes on to a second row holds it for four. The busiest order gets 75 of each a second at 750,000 requests,
so one row capped the cluster ([132](132-back-off-in-long-lock-queues.md)). That entry only argued about the ways out.

## Options

Round trips of the lock for one write of each kind. These are counted, not measured.

| | Trips | Why not |
|---|---|---|
| As it was | 7 | |
| The participants tell the row's shard their prepare results | 6 | Little gain, and a prepare whose result others have heard cannot be withdrawn. |
| Pass the lock on at the prepare, to autocommit statements | 6 | Their prepare still waits for the outcome before it. |
| Hold nothing for a transaction that comes in one batch | 7 | Tallow's transactions wait for each answer. |
| Pass it on to transactions too | 4 | A client would be told `UPDATE 1` on the ground of a row that may abort, or while it cannot yet see the rest of that commit. |
| One party runs the waiting statements and commits them together | just over 4 | They share a timestamp, so a read at one's own `last_commit()` need not show one's write. Each statement needs a record in another's attempt, to learn its fate. |
| **A batch of speculative updates** | 4 and a quarter at most | Chosen. |

## A batch of speculative updates

An autocommit UPDATE by key sends its pushdown (the encoded update) with its request for the lock. When the lock's holder prepares, the shard knows what the row will be next.
If eight such updates are waiting, the shard runs them one after another, and tells each gateway its *predicted row*: the row that its update will find. All the gateways derive
and prepare their index entries at once. Then each asks the row's shard to commit. That shard is the last participant, so its answer is the outcome (a *last-agent commit*), and
it can commit each update on top of the one before, as it does with pushed-down updates. A batch of any length holds up the lock queue for two round trips.

Each speculative update is an ordinary attempt, with its own ID, lease, timestamp and recovery. Safety does not rest on the predicted row or on the lock:
the shard compares the row's value with the predicted one. If they differ, or anything else fails, the statement starts again on the general path,
so no error is ever about a row that never was. Nor may such a row fail a build.

A pushed-down update that has waited 200 ms in the lock queue used to come back as a transaction. Now it comes back with its pushdown, so that it can join a batch.

## Measured

`bench/stress hot` on six nodes, with 100 connections for the multi-shard writes and more of them offered than the row takes.
Half are of each kind. Old and new took turns, two runs each; the figures are from the last 5 of 10 s.

| Multi-shard writes a second | Before | After |
|---|---|---|
| 1.5 ms added to a round trip | 86, 88 | 145, 144 |
| 10 ms | 22, 23 | 41, 35 |

That is 1.7 times, as counted. The first run's other rows, hot reads and single-shard updates had the same medians either way.
Uncontended updates of an indexed column took a median of 525 µs of CPU before and 512 after, in six turns each that ranged from 438 to 685. So a cost of a few percent would not show.
The return of a pushed-down update with its pushdown came after the table's runs, and its gain was not measured.
An earlier series on a starved host is kept with these in `bench/results/convoys.txt`.

## Checked

- The model of the commit protocol includes the last-agent commit. It finds a partial commit if the row's shard is asked before the other shards have prepared, or if one of
  their prepares is withdrawn afterwards.
- Our first three torture runs passed without forming one batch, though the threshold was lowered to one waiter. So `--hot-row` sends writers at one row.
  With the comparison switched off by a fault switch, two runs of two then failed, with refused writes that showed and stray entries.
- With every writer at that row, the search for a linear order gave up on the hot key in four runs: 40 to 60 operations were open at once. A throwaway search that takes reads
  greedily found all four histories linearizable. We cut that row's writers to ten, and those seeds passed. That was a gentler workload, and has been undone
  ([167](167-prune-the-linearizability-search.md)).
- Of seeds 15061 to 15080 with `--hot-row`, 18 passed in their last run, of 30 s. 15064 and 15075 have no result: the first twice failed to start on a starved host, and then
  time ran out. On that host 15061 once failed `restart`, for a node that had no lease, and 15062 once timed out in loading. Seven of the passes predate the cut in writers, and
  the fix for a dead gateway's speculative updates.

## What is left

- **A transaction block still holds the lock by itself**, for three or four trips and its client's. So the cap has moved, and is not gone.
  Going further means answering an UPDATE before it has the row, which PostgreSQL never does.
- A DELETE, a change of a unique value, and the stricter isolation levels take the general path.
- When one speculative update drops out, all behind it start again.
- If the row's shard loses its majority while a last-agent commit is on its way, that write's entries stay blocked until it returns.
  An ordinary commit can withdraw a prepare then ([85](085-withdraw-a-prepare.md)); this one has left the decision to the row's shard.
