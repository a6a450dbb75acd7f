# Sort short entries in one buffer, and spend fewer instructions on a row

Status: current. It changes the sort of [1960](1960-a-build-works-in-batches.md).
Subject: Backfill: scanning, sorting and SST ingestion.

## The problem

Beside half of peak traffic a build gets about 1.5 cores, so its length is its CPU time. The nodes reported 7.0 s of work for 10 million rows, where they had once reported 3.2. We traced that first, with `perf` on all eight cores.

- **The figure is not only the build's.** "Worked" adds every flush, compaction, sample and reading of a side log meanwhile: up to 2.3 s in twelve builds.
- **Idle priority made the same work dearer.** The workers took 4.6 to 6.3 s, against 2.6 to 3.5 when [confined](1980-idle-priority-with-a-yield.md). With the new code the scan took 2.7 s at idle priority, and 1.65 in two builds that were confined.
  We blamed lost caches. But 121 ns a row of their samples are in the kernel's return from an interrupt, where each waking request preempts them.
- **The slow builds after a restart, in [1961](1961-read-the-side-log-ahead.md), are not fully explained.** Six builds 25 s after one took 4.0 to 6.9 s, and the next on each cluster no less. In one later build the planner's sampler took 3.5 CPU-seconds, and halved the workers' share.
  That and the loading of row caches both follow a restart, and count as work. We did not repeat the case of 8 s.

Those sums also leave out the node's own copying, 1.2 to 2 s.

## The roofline

Stages that wait for memory cost less on the EPYC than on a Xeon, and all others 1.3 to 1.5 times as much. So the limit is instructions. We estimate from the code that a row took 1,500, and that 400 would do.

## What we changed

**The sort.** It made runs of 2 MB, gathered their records, copied them to a spool and merged them. For short entries the buffer is now all of a task's memory, which holds up to two million.
A sample sort distributes it into up to 256 buckets in one pass, reusing the chunks that it has read. Each bucket is radix sorted in the cache just before it is written. A key of up to 14 bytes with no value lies in its item, and has no record.
Sampled splitters were chosen over leading bits because encoded keys begin with tags, so eleven bits may make only four buckets.

**The scan** derives column by column, in loops without calls. `packed.Window` drops the bounds checks, except in a build with invariants.

**The digest** of a short entry is two multiplications, from cluster version 6 on. The dispatcher says which kind a job uses, and a node drops work that was hashed otherwise.

## Measured

A quiet EPYC with two clusters of three nodes on 8 cores, 10 million rows, half of each one's peak. These are samples, so they include the interrupts that hit a stage. Each change has a stage of its own. In ns a row:

| Stage | Before (4 builds) | After (3 builds) |
|---|--:|--:|
| Reading files | 59-76 | 50-71 |
| Deriving, hashing and partitioning | 291-316 | 211-224 |
| Sorting and writing | 252-297 | 113-126 |
| Verifying | 47-59 | 30-35 |
| The workers' runtime | 54-77 | 48-72 |
| The nodes: shuffle, copies, ingests | 122-198 | 78-99 |
| The nodes: side logs | 52-92 | 21-41 |

The last two fell mostly because the build is shorter. The kernel charged the workers 3.2 to 4.1 s, for 5.3 to 6.3 before. The two series ran on different machines of one kind, at 27,000 and 34,000 requests a second.

The sort by itself, in ns for each of 833,000 records, the best of three:

| Keys, and the task's memory | Runs of 2 MB | One buffer for all keys | Runs of 2 MB (busy Xeon) | **One buffer for short keys** (busy Xeon) |
|---|--:|--:|--:|--:|
| 8 bytes, 32 MB | 54 | 45 | 99 | 67 |
| 8 bytes, 4 MB | 47 | 84 | 91 | 97 |
| 26 bytes, 16 and 32 MB | 76, 71 | 201, 259 | 156, 132 | 157, 181 |
| 100 bytes, 16 and 32 MB | 147, 161 | 258, 415 | 302, 229 | 280, 303 |

Other shapes, in seconds, beside PostgreSQL with two quorum standbys on eight other cores. Each side had half of its own peak, 30,700 and 25,300 requests a second. These are single builds, one straight after the other, from 20 s after a restart.

| | Bigint | Unique | Three columns | Descending | Partial | Covering | Expression | Text |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Ledgerline | 6.5 | 7.1 | 11.7 | 5.3 | 3.4 | 11.9 | 10.7 | 20.6 |
| PostgreSQL | 7.7 | 11.7 | 14.5 | 8.4 | 3.5 | 13.7 | 19.8 | 16.6 |

**None is within half.** Wide entries are the worst: the text index's files are 850 MB, and each is copied twice.

## What went wrong

The first version, e0a982bd, gave every key the large buffer. Each tie of long keys then missed the cache, and an index on 100 bytes of text took 25 s. Long keys, and small tasks, have runs of 2 MB again.

A table replaced the branches that skip a row's columns. Its mark for a far step overflowed with a column id above two billion, which a property test found at once.

## Not built

- **Workers that exchange blocks and files themselves.** Over half of the nodes' part is in the kernel, for sockets and the page cache, and would only move. TLS sessions cannot be handed over either.
- **One loop from a block to a partition, for one integer column.** It might halve the derivation, but is a third way to derive an entry.

## Next

A side log's change costs 17 µs, in Pebble's seeks. The row cache has the newer version of most.
