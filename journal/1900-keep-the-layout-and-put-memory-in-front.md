# Keep the store's layout: the newest versions go in memory, and history goes in bulk

Status: current.
Subject: The storage engine and bulk loads.

## The problem

Three nodes at the peak of the Tallow mix, 3 million rows, a retention of 5 s, on a busy machine. A request took about 200 µs of CPU.

| | Share of CPU | Why |
|---|--:|---|
| Reads by key | 8.7% | A third missed the row cache, at 20 to 28 µs each |
| Short scans | 3.5% | Each seeks in the memtable and in every level |
| Checks of writes | 1.7% | They never asked the row cache |
| Inserts into the memtable | 4.2% | Versions, and a record of garbage for each commit |
| MVCC garbage collection | 2.9% | More than half is the search for what a tombstone hides |
| Flushes, compactions | 1.4%, 0.9% | |

The roofline: a row in a hash table costs two misses of the processor's cache, about 0.25 µs. On the same store, a step of an iterator over uncached rows of 140 bytes took 0.55 µs,
a deletion 1.6 µs in random order and 0.6 in key order, and its flush about 1 µs.

Keys follow Zipf's law with an exponent of 1. After five million reads of twenty million rows, three reads in ten are still the first of their row. So no cache that is filled only by misses does well, at any size.

## The options

| Layout | Gains | Costs |
|---|---|---|
| A. The newest version under the bare key, and before-images in a log by time | Pebble drops an overwritten version by itself. History goes by the segment, and never slows a read of the present. | Every replica needs each before-image: a read of 20 µs on each follower, or twice the bytes in the Raft log. Index entries are written blind, and a backfill, a catch-up and a split write at old timestamps in any order, so each of them would have to read before it wrote. A scan as of a time makes a random read for each changed row, also in a build. Snapshots between releases need converting in both directions, and every store a rewrite. |
| B. One Pebble key for each row, whose versions are merge operands; the merger drops the old ones | The only compaction filter that Pebble offers | A read merges every operand, and a hot row has thousands. The same migration as A. |
| C. Today's layout. The leader keeps the newest versions in memory, and garbage is swept in key order. | No migration. Builds, splits and snapshots are untouched. | Each old version still costs a deletion. Memory. |

A would save the deletions, about 1 µs a request, and add up to 8 for the followers' reads (0.2 overwrites a request, on two followers). It does nothing for the 14% in reads, which are slow because there are many levels, and not
because there are many versions. So it would need the same memory in front. We took C. A and B were estimated from the figures above, and not built.

The parts are [the row cache](1901-a-row-cache-that-knows-what-is-absent.md) and [the sweep](1902-sweep-garbage-in-key-order.md).

## Measured together

`bench/request-cost.sh` with 8 million rows (1.5 GB), 256 connections and a retention of 20 s. Four clusters ran at once, each on five cores of one machine, whose host was busy: compare only within a pair of rows.
Three periods of 18 s at peak came after 35 s of warm-up, and then one at a set rate. No request failed, and every answer was right.

| `--memory` | | Requests a second | CPU, µs a request | At 14,000 a second | Resident |
|---|---|---|---|--:|--:|
| 4GB | `e54e149e` | 13,800, 18,900, 15,000 | 274, 219, 252 | 265 | 2,038 MB |
| | after | 18,800, 24,500, 20,800 | 193, 164, 181 | 233 | 2,049 MB |
| 384MB | `e54e149e` | 11,600, 15,100, 12,700 | 317, 273, 306 | 279, and fell behind | 358 MB |
| | after | 13,100, 18,000, 14,500 | 279, 232, 263 | 271 | 337 MB |

That includes answering cached reads on the connection's reader, which was not measured by itself.

In three kills each of `bench/stress failover`, with 500,000 rows and 6,000 requests a second on four cores shared with the clients, the gaps were 0.40 to 0.45 s before, and 0.37 to 0.45 after. That is not the peak.

## What is left

The aim was a quarter of the store's cost. Reads and checks fell from 14% of 200 µs to about 6% of 145, which is a third, half a minute after a start. Heads were still filling, and are a third of the rest.
Memtable inserts are 2.6%, with the sorted batches that came at the same time, the sweep 2.5% and flushes 1.2%.

**Compactions were not reduced, and are now the largest part.** The first profile, of a freshly loaded store, had misled us. In four later runs on the same directory they took 3.4, 7.4, 7.7 and 12.3%, the first two with the old collector.
A node wrote 240 MB in the minute of a run, or 340 in the second, at 10 ns a byte or more, mostly in Pebble's work for each key. With 11 µs for them on both sides, the store as a whole went from about 56 µs a request to 29.
Scattered updates rewrite each level in turn, and by calculation no sizes of the levels save more than a fifth. The next steps:

1. Keep the values of rows out of compactions, with Pebble's separation of values. The scan of SST files must then follow them.
2. Flush less often. The Raft log's bound of 32 MB forces a flush before the memtable is full.
3. Sweep with the scanner of SST files, at a quarter of an iterator's cost.

## What can be built on it

- **Reads as of a time** work already, down to the GC safe point. An hour of history is a retention of an hour.
- **Hot rows and queues.** The newest version of a row, and the first live entries of a range, come from memory whatever lies under them. A sweep seeks past young history.
  But a scan whose snapshot is older than a head's last change, or that is not of a whole prefix, still steps over every tombstone that has not expired.
- **The change log** is the queue of records by commit time that builds and splits read as their side log. The collector no longer needs it, so it is written only while someone holds it.
  A feed or an incremental backup is one more holder, which like a split has every write listed. It reads a period once the leader has admitted a read at its end, which is the shard's resolved timestamp, and merges the shards by time.
  A record's key has its attempt, which groups a transaction across shards. Its hold must bound the safe point, as a pin does.
