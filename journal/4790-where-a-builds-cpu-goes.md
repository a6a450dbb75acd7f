# Write tables in aligned pieces, report by work done, and touch less memory

Status: current. It follows [2140](2140-a-sample-sort-and-short-loops.md) and [4782](4782-workers-shuffle-through-files-and-feeds.md).
Subject: Backfill: scanning, sorting and SST ingestion.

## The problem

Beside half of peak traffic a build takes its workers' CPU time, divided by the cores that the traffic leaves. We profiled one from end to end, to find what could still be cut.

All figures are from a busy shared machine: three nodes on five cores of an EPYC VM with ext4, 4 to 6 million rows, half of peak.
There the same build's CPU time varies by 20% from turn to turn. So each change was judged by a share of a profile, by a count or by a small program. **None shows a gain in seconds.**

| | |
|---|---|
| The traffic | 3.3 to 3.5 cores before the build, and 3.6 to 3.9 during it |
| The workers | 0.8 to 1.2 cores. A row takes 370 to 470 ns, and 300 with no traffic. |
| Idle | 0.1 to 0.3 cores, and about 0.5 for 0.4 s at the end of the scan |
| The sample and the schema steps | 0.25 to 0.3 s of 2.5 to 3.5 |
| The nodes' own work, beside 100 of the workers' | 13 for the backfill, and 8 for the side log. Three quarters of the latter are Pebble's seeks. |

In the workers only one item had over 5%: `pread` of the table's files, with 11%.

## Reading the table

Our guess, in 4782, was that mapping the files would remove that. **It is slower.** A C program read 437 MB of cached files and took their CRCs, in ns for each KB:

| The files were written in pieces of | `pread` of 128 KB | `mmap` | `mmap`, populated | That, with prefetching |
|---|--:|--:|--:|--:|
| 8,197 bytes, about as Pebble does | 246-312 | 312-508 | 336-344 | 265-290 |
| **64 KB** | **94-99** | 164-183 | 188-206 | 133-141 |
| 128 KB | 88-90 | 139 | 154-156 | 125-129 |

Most of the cost was not the copy, but finding each page. Linux caches a file in pieces as large as the aligned writes that filled it. So flushes, compactions, bulk loads and snapshots now write 64 KB at a time.
That needs a file system with large folios. Elsewhere it only saves system calls. Files that the last release wrote gain when they are compacted.

## Each change

| | Before | After |
|---|---|---|
| **Aligned writes:** `pread`, of the workers' time under traffic | 11% | 4% |
| The workers' ms for 1.5 million rows, four turns on twin tables | 610, 630, 640, 1050 | 500, 580, 590, 620 |
| The same for a partial index that is empty | 270, 280, 290, 350 | 240, 240, 250, 280 |
| **A report after 10 ms of CPU time,** not of the wall clock: of the workers' time | 3.9, 4.2% | 2.2, 1.5% |
| **Reused chunks and buffers:** a new worker's MB after a bigint | 63-75 | 40-57 |
| **The sample counts at most 2 MB** of a shard: s for 200,000 rows of 1 KB, light traffic | 0.07, 0.08, 0.14, 0.24 | 0.01, 0.02, 0.02, 0.03 |
| **The memtable as plain records,** not as an SST: the node's µs for a key with two versions | 1.6, 2.2, 2.2 | 1.6, 1.6, 1.6 |
| The worker's ns for it | 175, 208, 225 | 86, 103, 134 |

Page faults take from 3 to 18% of a new worker's time, with the same code. We think that depends on whether the host has taken the VM's free pages back. So we could show fewer bytes, but not less time.

The memtable's copy gained less than we expected. The largest part is the cache misses of Pebble's skip list, which only the node can walk.

The sample's price is that a shard with 2 to 32 MB of wide rows is now estimated from its files, as one of narrow rows always was.

## What gained nothing

- **No gap before a node's last ingest** (14f98063, reverted). For 50,000 rows under light traffic the load's median was 0.11 s against 0.14, and the build's 0.30 against 0.32. For a large table it did not show.
- **Keeping the nodes off one core of the five,** so that the workers are not interrupted there. Builds took 2.1, 2.3 and 2.5 s against 2.2, 2.6 and a stalled one. The median write rose from about 3.2 ms to between 4.9 and 6.2.
- **No `sched_yield`.** It is 3 to 4% of the workers' time, and [1980](1980-idle-priority-with-a-yield.md) shows what it is for.

## Other kinds, beside PostgreSQL

Once each, **before these changes and with no traffic,** on the same five cores. PostgreSQL 15 was a single server, with `CONCURRENTLY` and up to four parallel workers.
It had 3 million orders and we had 6, so those ratios are for a row.

| | Our time over PostgreSQL's |
|---|---|
| Orders: unique, expression, bigint, three columns | 0.22, 0.17, 0.29, 0.34 |
| Orders: 100 bytes of text; partial | 0.49; 0.62 |
| 600,000 rows, inverted: `jsonb`, `tsvector`, arrays | 0.14-0.20, 0.19, 0.42-0.44 |
| 600,000 rows: uuid, text, numeric, float, six expressions or predicates | 0.6-1.0 |
| 600,000 rows that had just been updated twice | 1.2 |
| **200,000 rows of 1 KB** | **1.75** |

So the worst gap is not a kind of key, but the cost that every build has: about 0.25 s, and 0.4 CPU-seconds in the nodes. No part of that has over a tenth. The largest are the planner's new sample, the build's own, and the directories and marker files of 36 ingests.
Under traffic our workers have a quarter of the cores and PostgreSQL's take what they want, so every ratio is several times worse there.
