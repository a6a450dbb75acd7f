# Store large commits by bulk ingest, bypassing the memtable

Status: current.

## The problem

COPY into the indexed table of orders ran at 190,000 rows a second. PostgreSQL with two standbys
does 210,000 to 390,000. In a profile, flushes and compactions were 38% and the memtable 19%. A large
prepare also went through the memtable whole, unless its outcome applied in the same batch.

All figures are measured, one run each: `workload load --index-first`, eight connections, 5,000 rows a COPY,
three nodes on 8 cores of a busy machine. Other work on the store landed between the rows. We did not run
PostgreSQL beside them.

| | Rows | Rows a second | CPU, µs a row |
|---|---|---|---|
| Before | 3 million | 190,000 | 40 |
| Packed writes ([109](109-packed-writes.md)) | 3 million | 223,000 | 33 |
| And commits gathered and merged into the memtable | 3 million | 266,000 | 28 |
| Or merged into files, as an experiment | 3 million | 368,000 | 21 |
| Files, as kept | 12 million | 390,000 and 379,000 | 20 |
| And the throttle described below | 20 million | 320,000 | 23 |

## Options

- **A file for each commit.** One shard's part of a COPY is 400 rows. That is too few.
- **Pebble's flushable batches.** Only a batch of half a memtable becomes one. Not tried.
- **Keep a prepare only in Raft's log.** Restarts, snapshots and the log's truncation would all have to know. Not tried. Gathering
  entries into one batch gives much of the same gain, because a prepare whose outcome is in the same batch was never stored anyway.
- **Gather, merge, ingest.** Kept.

While large commits come in, a replica gathers up to 4 MB or five ticks of entries; less on a small node. It merges the
commits among them, and writes a file for each index. A file of rising keys overlaps nothing, and goes straight to the
last level. The log, the checks and the transaction are as they were.

A file is durable before the batch that records its entries as applied. After a crash they apply again, which is harmless.

## What it costs elsewhere

- **A file that overlaps the memtable forces a flush.** So a shard makes none for 2 s after a small commit has written to the same
  index, nor while a build is paced. In those cases it writes the merged commits to the memtable. A COPY into a busy table gains
  only that.
- **Three times as many files:** 850 a node for 8 million rows, not 290. Pebble keeps 1,000 open by default, so we raised that. Traffic on
  such a table took 131 µs a request at peak, and 135 on one that was loaded the old way. An earlier pair, straight after the load, was 159 and 141.
- **Ingests meet none of Pebble's write throttling,** until it stops every write at 200 sublevels of level 0. So past 24 a large
  commit is held back, by its size and the excess. Over 20 million rows the sublevels rose from 10 to 35. A node of four threads may
  now run a second compaction.

## Testing

Torture's commits are too small to be bulk-ingested. One seed ran, and passed, with the thresholds lowered so that any commit could be.

## Left

- Compacting the secondary indexes is 28% early in a load, and grows with the table. Loading first and indexing afterwards
  avoids it: 8 million rows took 14.6 s, and the two indexes 3.6 s.
- A leader gathers only 16 entries. On hundreds of shards a COPY needs tens of thousands of rows to count as bulk at all. [146](146-one-shard-per-copy.md) groups them by shard instead.
- Files of rising keys stay small, at about 1 MB.
