# Leave the pace as it is: the first build pays for fresh memory

Status: current. It adds to [2141](2141-keep-other-work-out-of-a-short-build.md).
Subject: Pacing a build.

## The problem

A build of 10 million rows was unharmed in one run of three, and p99 stayed high after it. The roofline is still that of 1980: the time that the traffic leaves.
We ran thirteen builds on one quiet cluster at half of its peak, and logged each slow write beside the nodes' events ([raw results](../bench/results/build-pace-variants.txt)).

## What we found

**The first build on a new virtual machine was by far the worst:** 7.6 s, against 3.5 to 4.6 for later ones with the same settings. It also ran under `perf`, and its table had one more index.
Page faults took 2.3 s of its CPU time, 1.8 of that in clearing the workers' pages. Writing the received copies into the page cache took 0.7 s more, at ordinary priority. All of the workers' samples came to 7.4 s.
An index on text, on another machine, spent 7.6 s in faults and 10.5 s in filling pages, of 52. That one had its files on tmpfs.
We think that the host backs a page only when the guest first touches it. We did not test that.

**The largest bursts of slow writes came beside ingests and collections,** most of them in the second half of a build.
A cycle of Go's collector ended within 10 of the 13 builds. The three nodes allocate 150 MB a second, and a build adds 250 to 400 MB in all, so postponing a cycle by half only moves it a few seconds.

**After the first build** compactions took 0.2 cores, the planner's sampler 0.17 and flushes 0.11. Before it they had taken 0.03 together.
In the drop's one second compactions took 0.37 and the sampler 0.18. Of its 103 slow writes, where 55 may be, 61 came in one burst beside a compaction and the benchmark's own scrape of `/metrics`, which took 7 ms.

## The options

They took turns, three builds each. The last two rows change two things at once, so they give no gain for either alone.

| | Build, s | p99 of writes during it, ms | Unharmed |
|---|---|---|--:|
| As it is | 4.2, 3.5, 4.6 | 13.1, 8.5, 10.5 | 0 |
| *Threads:* helpers only while a node has under two workers | 3.7, 3.8, 4.5 | 10.1, 8.1, 9.2 | 2 |
| *Reports* every 50 ms for 10, and twice the garbage for 1.5 times | 4.4, 3.9, 4.4 | 13.8, 8.2, 9.6 | 1 |
| *Ingests* at least 600 ms apart, and copies charged double | 5.5, 4.6 | 10.3, 11.5 | 0 of 2 |

None is in the product: the first two are within the noise, and the third is slower. Their settings were temporary edits of constants.

## Wrong guesses

- **That taking the worker's memory off the node's limit starts a collection.** The cycles that we traced began at 0.9 to 1.15 GB, about what `GOGC` asks for, with a limit of 2 GB.
- **That loading the new index into the row cache is the harm after a build.** It took under 0.01 cores. p99 after was 6.7 to 9.2 ms as it is, 8.1 to 10.4 with a quarter of the loading, and 8.0 to 11.8 with none.
- **That a small table's build has a sleep to remove.** We found none on its path. On three nodes a new table takes 17 ms, a unique constraint 127 and a primary key 219, in a dozen or more steps of 5 to 20 ms.
  A schema of 94 tables had not reached its plain indexes after 30 s. Only fewer steps can bring that near PostgreSQL's 1.5 s, such as one version for a table that is locked and tiny.

## Next

Try fewer helpers with ten builds a side, each the first of its cluster. Compare small pages for the worker on a new machine. Keep the sampler away for some seconds after a build, while the compactions catch up.
