# Convoys

## The problem

A write that changes an index entry held its row's lock for three round trips: the grant, the prepare, replication, the vote, the outcome.
A transaction that goes on to a second row holds it for four. The busiest order gets 75 of each a second at 750,000 requests,
so one row capped the cluster ([132](132-a-hot-row.md)). That entry only argued about the ways out.

## Options

Round trips of the lock for one write of each kind. These are counted, not measured.

| | Trips | Why not |
|---|---|---|
| As it was | 7 | |
| The participants tell the row's shard their votes | 6 | Little gain, and a vote that others have heard cannot be withdrawn. |
| Pass the lock on at the prepare, to autocommit statements | 6 | Their prepare still waits for the outcome before it. |
| Hold nothing for a transaction that comes in one batch | 7 | Tallow's transactions wait for each answer. |
| Pass it on to transactions too | 4 | A client would be told `UPDATE 1` on the ground of a row that may abort, or while it cannot yet see the rest of that commit. |
| One party runs the waiting statements and commits them together | just over 4 | They share a timestamp, so a read at one's own `last_commit()` need not show one's write. Each rider needs a record in another's attempt, to learn its fate. |
| **A convoy** | 4 and a quarter at most | |

## A convoy

An autocommit UPDATE by key sends its program with its request for the lock. When the holder prepares, the shard knows the
next row. If eight programs wait, it runs them one after another, and tells each gateway the row that it will find.
All of them derive and prepare their entries at once. Then each asks the row's shard, which votes last. That *casting vote* is
the outcome, so it can commit on top of the one before, as a rewrite does. A convoy of any length holds the line up for two trips.

Each member is an ordinary attempt, with its own ID, lease, timestamp and recovery. Safety does not rest on the forecast or on the lock:
the shard compares the row's value with what was foreseen. If they differ, or anything else fails, the statement starts again on the general path,
so no error is ever about a row that never was. Nor may such a row spoil a build.

A rewrite that has waited 200 ms in line used to come back as a transaction. Now it comes back with its program.

## Measured

`bench/strain hot` on six nodes, with 100 connections for the dear writes and more of them offered than the row takes.
Half are of each kind. Old and new took turns, two runs each; the figures are from the last 5 of 10 s.

| Dear writes a second | Before | After |
|---|---|---|
| 1.5 ms added to a round trip | 86, 88 | 145, 144 |
| 10 ms | 22, 23 | 41, 35 |

That is 1.7 times, as counted. The first run's other rows, hot reads and cheap updates had the same medians either way.
Uncontended updates of an indexed column took a median of 525 µs of CPU before and 512 after, in six turns each that ranged from 438 to 685. So a cost of a few percent would not show.
The return of a rewrite with its program came after the table's runs, and its gain was not measured.
An earlier series on a starved host is kept with these in `bench/results/convoys.txt`.

## Checked

- The exploration of the commit has the casting vote. It finds a commit by halves if the vote is asked for before the others are in, or if one of those is withdrawn afterwards.
- Our first three torture runs passed without forming one convoy, though one waiter was made enough. So `--crowd` sends writers at one row.
  With the comparison switched off (`shard.trust-forecasts`), two runs of two then failed, with refused writes that showed and stray entries.
- With every writer in the crowd, the search for a linear order gave up on the hot key in four runs: 40 to 60 operations were open at once.
  A throwaway search that takes reads greedily found all four histories linearizable. We cut the crowd to ten, and those seeds passed with it. That was a gentler workload, and has been undone ([167](167-a-search-that-a-crowd-outgrew.md)).
- Of seeds 15061 to 15080 with `--crowd`, 18 passed in their last run, of 30 s. 15064 and 15075 have no verdict: the first twice failed to start on a starved host, and then time ran out.
  On that host 15061 once failed `restart`, for a node that had no lease, and 15062 once timed out in loading. Seven of the passes predate the smaller crowd, and the fix for a dead gateway's members.

## What is left

- **A transaction block still takes a turn of its own**, three or four trips and its client's. So the cap has moved, and is not gone.
  Going further means answering an UPDATE before it has the row, which PostgreSQL never does.
- A DELETE, a change of a unique value, and the stricter isolation levels take the general path.
- When one member drops out, all behind it start again.
- If the row's shard loses its majority while a casting vote is on its way, that write's entries stay blocked until it returns.
  An ordinary commit can take a vote back then ([85](85-two-nodes-from-three.md)); this one has passed the votes on.
