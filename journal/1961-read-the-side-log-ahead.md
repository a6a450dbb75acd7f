# Read the side log during the backfill, and hold its writes

Status: current.
Subject: Backfill: scanning, sorting and SST ingestion.

## The problem

After [1960](1960-a-build-works-in-batches.md) the catch-up took 0.4 to 0.7 s of a build of 5 s, at 5,000 writes a second. It looks up two versions of every row that has changed, inside the node and at its pace, while the workers have nothing to do.

## Options

| | |
|---|---|
| Run passes during the backfill | Their keys would lie in the memtable where the files must go. Each ingest would then force a flush, and land above the last level ([260](260-backfill-while-absent-and-catch-up.md)). |
| Catch up unpaced | That delayed more requests than the whole backfill ([401](401-spread-the-work-around-a-build.md)). |
| Log the old and new rows, to save the look-ups | It adds to the path of every write. |
| **Read ahead, and send later** | Chosen. It is the same work, spread over the build. |

Only the last was built. Every 200 ms the owner has the leaders read on. Each holds, for a shard, all the writes from the snapshot up to some time, within a hundredth of its memory.
A pass takes what its node holds and reads the rest. A replayed write may come at any time and any number of times, so a new leader, a restart or a full buffer costs only time.

## Measured

On the machine and traffic of 1960, the catch-up of a bigint index took 0.04 s, where it had taken 0.4 to 0.7. That of a partial one took 0.03 for 0.12, and of three columns 0.18 for 0.72. These are single runs.

The whole builds were slower than in 1960: 6.6, 11.7 and 8.1 s, with 8.5 to 16 s of paced work, 8 s after a restart. A second build, of a descending bigint, took 5.0 s with 5.2 of work.
We have not found why. The pace, the row cache and the garbage collector had all changed too, and a second cluster ran on the other cores. So the gain for the whole build is not shown.
That second cluster had 384 MB a node for a table of 1.5 GB, and 15,000 requests a second. It took 7.2, 8.9 and 7.2 s.

## What went wrong

The first version held keys that lay in the deriver's buffer. `TestTheRace` found malformed entries at once.

## Next

A build that outlasts the buffer reads the rest afterwards, as before. The held writes could go to a spool.
