# Indexing runs at 0.62-0.72 million rows a CPU-second, and reading Pebble costs most

Status: superseded by [102](102-scan-sst-files-directly.md), [103](103-sort-in-small-runs.md) and [114](114-own-sst-block-code.md), which have newer figures.

The target is a million rows for each CPU-second, with three replicas and the verification.
At the time of this entry we were at 0.62-0.72 million. All figures are ours, from a machine that other work kept busy.

## One core

`go test ./internal/jobs/backfill -run - -bench Pipeline -cpu 1`, in ns a row, the mean of two runs:

| | scan, derive, partition | sort runs | merge, write | verify | all |
|---|---|---|---|---|---|
| First version | 569 | 87 | 278 | 216 | 1,150 |
| Now | 409 | 88 | 223 | 147 | 867 |

We expected the sort to matter most. It is the least. In a node's profile, 30% of the time
went to bringing 4 KB blocks into Pebble's cache: a `pread`, a `calloc` and an eviction for
each. Three changes gave the table's second row: 8 KB blocks, no Bloom filter in files bound for the
last level, and not asking every level for its error at every step. Larger blocks would save
more, and cost each point read that misses the cache. We did not measure that side.

## A cluster

20 million rows, three nodes with `--memory 512MB` on 8 cores, no traffic:

| | Seconds | CPU-seconds | Peak RSS of a node, MB |
|---|---|---|---|
| `(buyer_id)`, two runs | 5.9, 5.5 | 32, 28 | 420 |
| `(buyer_id, created_at)` | 6.8 | 37 | 426 |
| The same, unique | 7.0 | 37 | 417 |
| `check_index` of that | 5.0 | 27 | 428 |
| An empty table | 0.09 | 0.2 | |

One replica builds the files and copies them: some 10 bytes an entry, against 460 ns to
sort, write and verify it again. Building on each replica was tried later, and lost:
see [78](078-build-sst-files-on-one-replica.md).

## What failed

The duplicate scan and `check_index` first read pages through a transaction, which copies
every entry. A unique build cost 47 CPU-seconds against 35, and the garbage took a node to
535 MB. They now read the leader's store in place, under the same lease and the same wait
for commits in flight. The heap's limit also went from 62% of memory to 58%.

The row estimate counted the keys in the table's files. Small records shared those files,
and it came out two or three times too high. It now divides bytes by the size of a row.

## What is left

More than half of the time is in Pebble's iterator. A scan still goes through the block
cache, and so evicts what the traffic had there: Pebble has no public way to bypass it.
[102](102-scan-sst-files-directly.md) reads its files directly instead, and [103](103-sort-in-small-runs.md) has newer figures.
