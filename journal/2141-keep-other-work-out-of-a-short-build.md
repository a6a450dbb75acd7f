# Keep other work out of a short build, and spread its own

Status: current. It changes the numbers of [1980](1980-idle-priority-with-a-yield.md).
Subject: Pacing a build.

## The problem

After [2140](2140-a-sample-sort-and-short-loops.md) a core was still idle while the files were written, and p99 of writes passed its limit in about half of the builds.
The method is that entry's. We also logged each slow write beside every ingest, flush, collection and slow fsync.

## Where slow writes come from

A build of 4 s may have about 280 writes above the limit. Some 200 are scattered over it, so one burst decides.

| A burst beside | Slow writes |
|---|--:|
| Several copies and ingests at once, late in the load | 160-720 |
| A cycle of Go's collector | 50-340 |
| A discard that forces a flush | 50-365 |
| One ingest, of 2 to 5 ms | 10-50 |

A copy costs the nodes' own processes about 2 ns a byte. At 250 MB/s each, three nodes take 1.5 cores at ordinary priority.

## What we changed

| Change | By itself |
|---|---|
| Four threads at idle priority for a core of the share, in place of two | 2.9-4.2 s against 3.9-4.1, in four and three builds |
| Half of them sort and half help, so that sorts end in turn | 3.6-4.3 s, and unharmed in two of four against one of four: within the noise |
| A yield every 70 µs, in place of 200 | Unharmed in four of six, against three of twelve for the others of the second series. Three of the six also had smaller blocks, which alone did nothing. |
| A node with under eight cores begins its copies more slowly | Not measured |
| Compactions wait for a build's first 8 s, unless they are behind | They took 0.01, 0.02 and 0.47 CPU-seconds of a build, against 0.01 to 0.87 |
| Ingests that wait together share one sync, with a gap after it | 36 became 26 to 33 with all sorts at once, and 34 to 36 without. It is meant for nodes with dozens of shards, where it is not measured. |
| A shard is verified while its files are copied | The last phase fell from 0.10-0.29 s to mostly under 0.1 |
| The worker process starts during the sample, and has huge pages | Page faults fell from about 19 ns a row, on a Xeon, to 1 |
| A node whose loads only wait for their copies may take queued ones | Not measured. On 64 machines the slowest load had queued for 3 to 6 s. |

## The result

One cluster alone on the machine, 35 s after a restart, at 33,000 to 36,000 requests a second, with a *before* of 18 s:

| Build, s | Workers' CPU, s | p99 of writes, ms: before, during, drop | Build unharmed |
|--:|--:|---|---|
| 4.4 | 3.8 | 7.4, 9.3, 12.0 | yes |
| 3.8 | 3.8 | 7.6, 9.7, 9.3 | no, by 0.1 ms |
| 4.0 | 3.6 | 7.6, 9.3, 16.8 | yes |
| 4.2 | 3.6 | 7.2, 10.8, 11.7 | no |

**That misses the goal of 2.6 s, unharmed in four of five.** The former code took 5.9 to 8.2 s after a restart, at 28,000 a second, but beside a second cluster; it was not run alone in this way.
Four builds on clusters that had run for over a minute took 2.7 to 3.1 s. We had blamed the second cluster for that difference, and these runs speak against it.

## The drop

All three harmed drops above had a flush within their one second. It came at the same moment of each run, and we did not check whether the drop caused it.

A discard forces a flush if the memtable has keys of the index. It now waits 8 to 16 s for one that comes by itself. With a retention of 3 s, *free* was unharmed in one run of two.
In the other a flush was forced all the same. We think that the keys were the collector's deletions, which come just before a discard with any retention. Those now count too, which has a test but no measurement.

## Next

- A collection began within 0.2 s of the start in five of about twenty builds, far more often than chance. The worker's memory is taken off the node's limit at that moment.
- The traffic still keeps 6 cores busy at half load. With 1.4 left, 2.6 s needs a row at about 300 ns in all, and it costs about 480.
