# Sort in 2 MB runs: a build reaches about a million rows a CPU-second

Status: current; [114](114-own-sst-block-code.md) has newer figures.

All figures are ours. The nodes had 8 cores to themselves, on a machine whose other cores were busy. That
matters: one binary took from 535 to 736 ns a row in the one-core benchmark, as the neighbours came and went.

## The sort

A node with much memory gave each sort 32 MB. Fetching records in sorted order then missed the processor's
cache, as [40](040-partition-then-sort.md) had found. Runs are now 2 MB for as long as one pass can merge them. We tried 1 MB, and
could not tell it from the noise. The sorter takes the shuffle's blocks whole. Its tournament swaps by a mask
instead of a branch, and skips the prefix that all keys share.

## A cluster

8 million orders, three nodes, 12 shards, no traffic. CPU-seconds of all nodes; each cell lists its runs.
*Before* and the first *after* ran one after the other.

| | Before | After, with [102](102-scan-sst-files-directly.md) | Later, with other changes | The first after, in 200 MB |
|---|---|---|---|---|
| `(buyer_id)`, first after a start, and again | 14.6, 9.5 | 9.4, 7.9 | 7.1, 7.7 | 7.8, 6.5 |
| `(buyer_id, order_id)` | 12.3 | 8.6 | 7.2 | 8.7 |
| The same, unique | 13.1 | 8.1 | 8.6 | 8.3 |
| `check_index` | 7.7 | 5.4 | 4.9 | 4.8 |

That is 0.85 to 1.2 million rows for each CPU-second, about the target and well short of the 1.5 million
that we hoped for. With `--memory 200MB` a node held 1,455 MB of data and peaked at 150 MB. Its builds took 2.3 and
1.9 s, against 1.4 and 1.3. The operating system's page cache was not limited.

A unique build costs 0.95 to 1.19 of a plain one. We had planned to look for equal neighbours while verifying.
That would cover only the snapshot, and the protocol needs a later one. A third SST scan is cheap enough.

Each node scanned a third of the rows to within 0.1%, and wrote a third of the entries to within 2%.

Other shapes, 3 million rows with a uuid for the primary key (`bench/builds.sh shapes`, one run): 3.5 CPU-seconds
for a bigint, 4.8 for a uuid, 4.6 for text of 41 bytes, and 3.0 when one value owns a third. That is 0.6 to 1.0
million rows for each. 750,000 rows of 1 KB took 1.7. In the profile for text the extra goes to copying, hashing
and compressing longer keys. We have no figures from before on the same day.

## Where it goes

A profile of the cluster, from before the sorter took whole blocks:

| | % |
|---|---|
| Scanning the table's SST files | 16 |
| Deriving, hashing and partitioning entries | 17 |
| Sorting runs, and merging them | 20 |
| Pebble's writer | 17 |
| Copying the files to two replicas | 5 |
| Verifying | 10 |
| The scheduler, compactions and the rest | 15 |

The one-core benchmark leaves out the copies and the last row, and has a core without busy neighbours. We take
that to be why it shows 540 ns where the cluster shows 900.

## Not done

Pebble's writer sizes its block again for every key, and wakes another goroutine for every block. A writer of our own
might save a tenth of a build, by estimate. It would have to know the whole file format, so we left it until [114](114-own-sst-block-code.md). Pebble's older row
format was no faster, in one noisy run.
