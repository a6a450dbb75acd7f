# Skip the memtable when a key's last write has been flushed

Status: removed; see [240](240-remove-mechanisms-that-gain-nothing.md).

## The problem

A read by key that misses the row cache was 15% of the CPU at peak. Two fifths of that was the
search of the memtable: a skip list of 64 MB, where each step misses the processor's cache. It
rarely found anything. Another sixth went on making an iterator and closing it. Most misses are
first reads of a row, so a larger cache would not have helped.

## Options

| Option | |
|---|---|
| A smaller memtable | Tried in [47](047-row-cache-and-short-time-slices.md), with no gain. Each flush writes some forty files. |
| Pebble's `Get`, which stops at the first level with the key | It needs the whole key, and a reader does not know the version's time. |
| A filter over the memtable, kept by the store | Every replica would pay for it, and a batch that bypassed it would give wrong answers. Not built. |
| The leader remembers when it last wrote each key | Taken. The row cache rests on the same fact: every write passes through a write intent. |

When a write intent ends, the leader sets a *mark* for the hash of each of its keys to the store's
last sequence number. The store follows how far it has flushed. If the marks of a request's keys
are all behind that, the request reads with an iterator that leaves the memtables out. The marks
replace the counters that kept stale rows out of the cache. A new leader knows nothing of earlier
writes, and so reads everything until those are flushed ([115](115-batch-on-congested-connections.md)).

Such an iterator stays good until files are added, so one is kept for each shard and used again.
We first meant to retire it on Pebble's events alone. But a compaction's event comes before its
result is visible, and an excise sends none, so an idle iterator could have kept dead files for
ever. It now lives a quarter of a second at most. The first rule for reuse had a hole, which a reviewer
found: see [110](110-reused-iterator-missed-a-commit.md).

A small commit also leaves its rows in the cache, where it used to remove them. It does so only for
keys whose previous version it checked: blind writes to one key may be stored out of order.

## Measured

`go test ./internal/storage/store -run - -bench Get -cpu 1`, three runs: 9.3, 9.7 and 15.2 µs with
everything, and 4.2, 4.2 and 4.3 µs from files alone.

Three nodes at peak on 8 million rows, one run each, at the same time on a busy machine.
Both have [columnar blocks](097-columnar-blocks.md).

| | Before | After |
|---|---|---|
| Reads by key at the leader, share of CPU | 11.4% | 8.2% |
| Searching the memtable | 2.0% | 0.3% |
| Hits in the row cache, over 25 s from cold | 54% | 59% |

The search was 6.1% in our first profile and 2.0% here. It depends on how full the memtable is.
The peak itself moved by less than the noise.

## What is left

A miss still costs some 20 µs in a node, five times the benchmark's figure. We take that for cold code and data:
it opens a file on each of four to seven levels. Scans have no marks, and search the memtable as before.
