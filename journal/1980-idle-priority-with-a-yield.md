# Run the worker process at idle priority on all cores, with a yield every 200 µs

Status: current. It changes [400](400-confine-the-worker-to-a-few-cores.md), whose design stays as the fallback, and the shares of [254](254-a-share-for-each-resource.md).
Subject: Pacing a build.

## The problem

With three nodes on eight cores, 10 million rows and half of peak traffic, a build took 5.5 to 6.9 s and raised p99 to about its limit or beyond.
All figures are from quiet 32-core VMs, a fresh one for each table. Compare only within a table.

## Where slow requests wait

We logged when each request was due, beside every fsync, flush, compaction, ingest, collection and step of the job. We also ran small C programs in place of the build.

**Our guess was the disk, and it was wrong.** On tmpfs a build raised p99 of writes from 9.9 ms to 13.5, and on disk from 8.7 to 10.3. What matters is the size of a write, and hardly the rate:

| Beside 24,000 requests a second, 3 s each | p99 of writes, ms |
|---|--:|
| Nothing | 9.0 |
| 300 MB/s, written back every 128 KB; every 512 KB | 8.6; 11.3 |
| 300 MB/s with `O_DIRECT`, 128 KB; 1 MB | 9.2; 47.8 |
| 100 MB/s, with an fsync every 8 MB | 23.5 |
| Unlinking files of 100 to 300 MB (the file system discards) | 49.8 |

So files are written back every 128 KB, and copies start at 250 MB/s in place of 80.

**The cause is the CPU.** At half of peak the traffic keeps 6.2 of the 8 cores busy. Slow requests come in bursts, when a node needs more for a moment:
a cycle of Go's collector (50 ms, about 100 slow writes, where a build of 2.4 s may have 115), the moments around an ingest (2 to 4% slow), a scrape of `/metrics`.
A worker that holds a core takes the room that absorbs those.

## What the traffic leaves

A spinning thread pinned to each of the cores named, 24 turns of 0.6 s in shuffled order, at 22,000 requests a second. Collections are left out.

| | Work, in undisturbed cores | p50 / median p99 of writes, ms |
|---|--:|--:|
| Nothing | | 4.1 / 10.8 |
| Ordinary priority, one core (the former design) | 1.0 | 5.1 / 12.6 |
| Two cores | 1.9 | 7.2 / 18.7 |
| Two cores, short slices and yields; the same with nice 19 | 1.8; 1.9 | 7.5 / 20.0; 6.6 / 16.6 |
| The first of those, with three or two processors a node in place of four | 1.9 | 7.1 / 19.3; 8.5 / 22.9 |
| `SCHED_IDLE`, three cores | 0.8 | 5.0 / 13.2 |
| That, with `sched_yield` every 100 µs | 0.5 | 4.1 / 10.3 |
| **`SCHED_IDLE`, all eight, a yield every 300 µs** | **1.1** | **4.0 / 9.7** |
| One ordinary core and seven idle ones | 1.6 | 5.3 / 13.1 |

Idle priority needs the yield. We think that the kernel otherwise lets the thread finish a slice now and then while others wait.

**This is the roofline: about 1.1 cores are free.** A build's 3.5 to 4 CPU-seconds cannot take less than 3.2 s unfelt. For 2.4 s it must cost 2.5, or the traffic must use less at half load.

## What we chose

Idle priority with the yield, while there is traffic. The worker is confined as before if the cores are saturated, if it gets under a tenth of a core for half a second, or if 8% of requests are slow for a second.
Linux lets only a privileged parent, or one with `RLIMIT_NICE`, take a process out of idle priority. Any other ends a starved worker, and starts a new one.

| With the build's batches, 3 or 4 runs each | Build, s | Workers' CPU, s | p99 of writes, ms |
|---|---|---|--:|
| No build | | | 8.6 |
| Confined | 3.2-5.1 | 2.6-3.5 | 14.5 |
| Idle, with the former feedback | 4.4-6.1 | 3.7-4.7 | 9.3 |
| Idle, with no feedback | 3.3-5.1 | 3.5-4.2 | 9.6 |
| That, with twice the threads and a yield every 600 µs | 3.2-8.0 | 3.5-5.6 | 14.0 |

Noise alone drove the feedback to its least, which cost time and spared nothing. So the least share is now a quarter of the cores, and that of copies 96 MB/s.

In the benchmark itself, at 18,200 requests a second and with a *before* of 14 s, the build was within its limits in four runs of four. It took 3.6, 4.5, 5.2 and 6.4 s, the last just after the search for the peak.
p99 of writes went from 5.9 to 7.3, 6.0 to 7.3, 6.4 to 7.9, and 16.8 to 10.8. One confined run took 4.1 s, and went from 6.1 to 8.6.

Two smaller changes were in those runs, and were not measured alone. A large table is not sampled again for a new index, which saves 0.5 CPU-seconds. And a cycle of Go's collector that falls due during a job is postponed.

## What failed, and what is open

- At first the collector's goal fell back when the job ended. p99 of writes in the 3 s *after* was then 12 to 28 ms in five runs of six. The postponed cycle now keeps its goal, which has not been measured.
- We suspected Go's idle mark workers. They had next to no time; it is the assists. A cycle that began far below its goal gave a p99 of 22 ms while it ran, and one near it 39. Beginning every cycle early deserves another try.
- **Nodes that share cores, but each in a session of its own, are not protected from each other's workers,** since the kernel compares priorities within a group. One such run took 3.5 s, and went from 6.1 ms to 9.9. Containers should be alike.
- One node on each machine was not measured, nor copies at the new rate on a real network.
- The next gain is in the traffic's wake-ups at half load. Each core that those free is worth as much as halving the build.
