# After the rewrites the checker still passes real power cuts, but builds harm small VMs

Status: current.

The log, the apply path and the ingest were rewritten after [76](076-checker-with-real-power-cuts.md). Only a real power cut shows
that they still sync what they must. So that check was repeated, by someone who had not read the implementation.
All figures here were measured.

## The checker

Five two-core VMs ran one node each: a release build, 12 shards, `--memory 2GB`. A sixth, with no faults of its own, ran
`ledgerline torture --dsn`, now with [large commits](116-check-large-commits.md). Each round began with empty
directories, and followed a timetable written by hand. Faults often overlapped.

Four rounds were run, and all passed. No node panicked or ended by itself. The two VMs that were destroyed had their
logs searched a second before.

| Round | 1 | 2 | 3 | 4 | All |
|---|---|---|---|---|---|
| Commit | c5b4897 | aff0d6f | aff0d6f | aff0d6f | |
| Seed | 11801 | 11802 | 11803 | 11804 | |
| Seconds | 215 | 180 | 230 | 200 | 825 |
| Lease | 3 s | 3 s | 3 s | 10 s | |
| `--rate` | 200 | 200 | 200 | 500 | |
| Power cut, all at once | 4 | 10 | 4 | 4 | 22 |
| Power cut, one machine | 2 | 1 | 2 | 3 | 8 |
| Partition | 1 | 1 | 1 | 1 | 4 |
| Partition, one way | 1 | 0 | 1 | 1 | 3 |
| 3-10% loss, and delay | 1 | 0 | 1 | 1 | 3 |
| Pause, 6-13 s | 1 | 0 | 1 | 2 | 4 |
| Slow disks, 20-300 operations a second | 1 | 1 | 1 | 1 | 4 |
| Wall clock moved, ten minutes to a day, either way | 2 | 0 | 2 | 2 | 6 |
| Machine destroyed and replaced | 1 | 0 | 1 | 0 | 2 |
| Index changes | 433 | 284 | 437 | 342 | 1,496 |
| Transactions | 45,996 | 34,519 | 48,572 | 58,030 | 187,117 |
| of unknown outcome | 31 | 86 | 37 | 28 | 182 |
| Indexes compared with their table | 549 | 374 | 540 | 416 | 1,879 |
| Files made of large commits | 219 | 102 | 253 | 659 | 1,233 |
| Races: commit recovered | 35 | 79 | 57 | 134 | 305 |
| Races: waived | 111 | 132 | 172 | 757 | 1,172 |
| Races: snapshot | 8 | 0 | 7 | 0 | 15 |
| Violations | 0 | 0 | 0 | 0 | 0 |

Three cuts of all came while one disk or all were slow, so that writes were likely to be in flight. One came 2 s into the recovery
from another, and one under 3 s after an empty replacement had started. One pause hit the timekeeper as its wall clock jumped.

After a cut of all, with the nodes restarted 1-2 s later, no write committed for 4.0 to 5.4 s (19 cases). It was 7.0 s
with a restart after 4 s, and 7.1 s for the double cut. Cutting two nodes off from three still stops the checker's
writers for nearly as long as it lasts, 6.2 to 8.6 s, as [85](085-withdraw-a-prepare.md) explains.

### Do these power cuts lose anything?

Entry 76 left that open. So one more run used a build with `raftlog.no-fsync`, and cut the power of all. All five nodes then
found their log corrupt, with 0.3 to 3 MB unreadable, and set it aside. No log was found corrupt in the four rounds.

That shows that the cuts drop unsynced data. It does not show the checker's finding. The checker had printed nothing
about 150 s after its 45 s were over, and we stopped it. It waits two minutes for a cluster to settle; we did not know what it was waiting for after that. [165](165-check-a-changing-fleet.md) found out.

## Tallow: right, but harmed

The same five VMs, with fresh directories and no faults: `--memory 4GB`, 3 million orders, and on each a client process
that speaks to its own node. There were 480 connections in all. These are all the runs that were made. The third used the second's table.

| | c5b4897, half of peak | aff0d6f, half of peak | aff0d6f, a fixed rate |
|---|---|---|---|
| Loading, rows a second | 250,228 | 355,229 | |
| Peak, requests a second | 20,002 | 26,535 | |
| Offered | 10,001 | 13,268 | 4,000 |
| Build, s | 20.0 | 25.1 | 11.2 |
| p99 of reads / writes before, ms | 76 / 103 | 55 / 77 | 56 / 79 |
| during | 461 / 487 | **5,734 / 5,767** | 111 / 148 |
| after | 134 / 158 | **7,537 / 7,569** | 47 / 67 |
| p50 of reads / writes during | 17 / 41 | 15 / 35 | 6 / 21 |
| The build's own CPU, s | 9.5 | 7.7 | 5.7 |
| Peak afterwards | 18,247 | 16,320 | |
| Messages per statement, before | 3.02 | 2.99 | 3.32 |
| Fsyncs per write, before | 1.27 | 1.16 | 2.70 |
| CPU load of the five, seen from outside, before the build or early in it | 74-97% | 98-100% | 56-80% |

No request failed, every answer was right, and every audit passed. No run was unharmed, and none met the latency limit of 20 ms even before its build.
A bare round trip had a p99 of 2.2 to 7.2 ms before the second run. Before the first it was 3.5 ms on three links, and 25 ms on the two of one VM.

**Half of peak leaves these machines no room.** Server, client and the network's tunnels share two cores, and only a busy node
batches ([72](072-first-run-on-separate-machines.md)). In the second run a backlog grew to 7.7 s during the build, and had not drained
ten seconds after it. The median stayed low, so only some clients fell behind.

We suspect one VM. It was timekeeper, etcd's leader and the jobs' owner at once, used the most CPU (92 s against 69-77), and answered the fewest
statements. The host also took 6% of its time before the build, and 21% from then on. We cannot separate that from the build's share, and did not record
latency by client. The run was not repeated.

Against entry 72, on six VMs: messages per statement at 4,000 a second fell from 3.72 to 3.32, and fsyncs per write from 3.48 to 2.70.
Some of that comes from having five nodes. Latency did not improve: at that rate p99 before the build was 25 / 39 ms then.
These VMs differ by up to a factor of two, and their traffic is slower than on a real network, so that comparison is weak.

## What this does not show

- 56 faults in 14 minutes, with light traffic. No build under these faults was large.
- With `--dsn` the checker cannot judge `lease`, `held-up` or `exit`. We read the logs for the last.
- The power cuts drop whole blocks, and never tear one.
