# Leave the pace as it is: no setting was shown to avoid harm better

Status: current.

## The problem

With cheaper requests, a cheaper build and ingests that stall nothing, the pace of [105](105-build-workers-sleep-for-others.md) had never been
run on a quiet machine. We wanted to know which of its parts matter, and what harm is left.

## The runs

All are ours: 20 million rows, three nodes on 8 cores of a quiet 32-core VM, half of each run's own peak. Each began from a copy of the same
loaded directories, and skipped the audit. The settings were switches in a throwaway build. Round 2 also had the changes of [115](115-batch-on-congested-connections.md).

| Round | Setting | Offered/s | Build, s | p99 of reads, ms | Of writes | Unharmed |
|---|---|--:|--:|--:|--:|---|
| 1 | as it is (the VM's first run) | 19,488 | 27.2 | 2.3 → 9.3 | 4.6 → 16.5 | |
| 1 | as it is | 20,083 | 17.9 | 2.2 → 2.9 | 4.5 → 5.7 | yes |
| 2 | as it is | 23,086 | 17.9 | 2.3 → 3.5 | 4.4 → 6.9 | |
| 2 | as it is | 25,390 | 21.3 | 2.9 → 32 | 5.8 → 38 | |
| 1 | a minimum share of 0.4 cores, not 0.25 | 21,819 | 12.3 | 1.8 → 3.1 | 3.8 → 5.9 | |
| 1 | 6 threads a node, not 4 | 21,886 | 24.7 | 2.2 → 4.4 | 4.7 → 8.6 | |
| 1 | both, and *eager* | 24,168 | 14.9 | 2.4 → 5.3 | 4.9 → 9.9 | |
| 1 | eager, and blind to the scheduler's signal | 22,160 | 14.1 | 2.4 → 3.5 | 4.7 → 6.6 | yes |
| 2 | eager (the VM's first run) | 22,409 | 23.6 | 3.4 → 52 | 7.2 → 61 | |
| 2 | eager | 25,306 | 14.7 | 2.6 → 4.3 | 5.1 → 8.0 | |
| 2 | eager | 21,933 | 15.5 | 2.7 → 3.8 | 5.5 → 7.4 | only the drop was harmed |
| 2 | eager, and collections half as often | 24,199 | 14.1 | 2.5 → 7.7 | 5.0 → 12 | |
| 2 | the same | 26,384 | 14.3 | 2.7 → 7.9 | 5.2 → 13 | |
| 2 | the same | 24,817 | 13.1 | 2.7 → 7.6 | 5.2 → 13 | |

An *eager* worker sleeps only when other threads want its core, and not when goroutines are waiting to run.

## What they show

- The latency of writes is nearly always the signal that limits the share. It holds a node's share near half a core, where the others would allow one or two.
- In an ordinary second of a build, p99 of writes is 1 to 3 ms above what it was. The allowed rise is 2 ms. It is 1 to 2 ms higher *after* the build too, from
  the maintenance and reads of the new index.
- Single seconds of 10 to 60 ms decide the rest. Those that come once in a build fit Go's collector, which we saw mark for 23 ms. Longer spells came
  late in a build or just after it, while the servers used up to 0.8 cores more. We take those for the compaction that the build's forced flushes bring forward. Neither was traced in these runs.

## What we chose

To leave it as it is. Eager workers finish about a fifth sooner, and raised the ordinary second by about a millisecond more. Avoiding harm matters more than the
build's time, and with two unharmed runs in fourteen no setting is shown to be better at avoiding it.

## Wrong guesses

**Rarer collections** should have touched fewer requests. Each was worse instead, 27-30 ms in its second against 10-13, in all three runs.

**A build in a process of its own**, at idle priority, would share no lock and no collector with the node. We tried busy loops in its place first.
Three left p99 within the noise of a busy machine. Six stalled the nodes for seconds, in two runs of two. We did not find out why, and did not build it.
A first try was void: `setsid` gave each loop a scheduling group of its own, within which its priority meant nothing.

**Reads at the gateway's own follower** should have saved a quarter of the CPU. They saved none ([112](112-no-follower-reads.md)).

## What we would try next

1. Let SST scans read the memtable in place, so that a build forces no flush and brings no compaction forward.
2. Let feedback pace compaction too. Outside a job its share is fixed, at half a core a node.
3. Make less garbage on the write path, and keep fewer pointers, so that a collection is shorter.
