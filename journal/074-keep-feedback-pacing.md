# Keep feedback pacing: a fixed share and OS priority both harm the tail

Status: current; [105](105-build-workers-sleep-for-others.md) changes how workers yield; [250](250-bulk-work-in-a-worker-process.md) moves the work to a process at idle priority.

## The problem

Journal 43 chose feedback without building the others. At half of peak its build was both slow
and harmful: the share stayed at its minimum, and p99 still doubled.

## What we built

Commit 0fd170d has every design below, and `bench/pacing.sh` to run them. The next removes the losers.

- **share N**: N cores for each node, whatever the traffic does. **full**: no limit.
- **SCHED_IDLE**, **nice 19**: no limit, but the build's workers are locked to threads of that priority.
  Flushes and compactions keep their usual priority.
- **cede**: a worker calls `sched_yield` every 80 µs (150 in round 1). From round 2 it stops once
  others have had 4 ms of one slice.
- **concede**: if latency stays high after 0.3 s at the minimum share, the build is not its cause. The
  controller then raises its latency limit, to at most twice what it was.

Journal 43 suggested a baseline from short pauses in the build. We did not build that: the minimum share
is nearly a pause already, and costs no extra time.

## The runs

All are ours, on a quiet 32-core VM: Tallow traffic, 6 million rows, three nodes on 8 cores, clients on 6
others. Two such clusters ran side by side. The one peak that we measured was 35,400 requests a second.
Reads and writes are p99 in ms, before / during / after. *Before* lasted 6-7 s and *after* 3 s.

![Build time against p99](074-pacing.svg)

Rounds 1 and 2 reused one cluster for many runs. They came before nodes asked the kernel for short time
slices and spaced their collections further apart. In 2m the data was on tmpfs.

| round | offered/s | pace | build, s | reads | writes |
|---|---|---|---|---|---|
| 1 | 17,685 | feedback | 14.1 | 7.7 / 11.4 / 6.0 | 14.4 / 21.9 / 10.9 |
| 1 | 19,000 | share 0.5 | 11.2 | 5.0 / 366.6 / 58.1 | 9.9 / 376.8 / 65.0 |
| 1 | 19,000 | share 0.5, cede | 15.8 | 7.9 / 18.3 / 11.4 | 14.0 / 31.6 / 19.2 |
| 1 | 19,000 | share 1 | 6.6 | 3.9 / 340.0 / 171.0 | 7.1 / 352.3 / 196.6 |
| 1 | 19,000 | full | 5.3 | 7.4 / 452.6 / 297.0 | 13.3 / 464.9 / 313.3 |
| 1 | 19,000 | full, cede | 6.5 | 243.7 / 145.4 / 13.6 | 256.0 / 151.6 / 25.2 |
| 1 | 19,000 | SCHED_IDLE | 11.2 | 33.0 / 243.7 / 5.4 | 51.2 / 261.1 / 10.2 |
| 1 | 9,500 | feedback | 17.1 | 2.0 / 4.2 / 3.4 | 4.3 / 9.0 / 6.5 |
| 1 | 9,500 | share 0.5 | 10.5 | 2.7 / 7.4 / 4.0 | 6.1 / 14.5 / 8.2 |
| 1 | 9,500 | share 0.5, flushes not paced | 10.2 | 2.7 / 97.3 / 4.5 | 5.4 / 142.3 / 9.5 |
| 1 | 9,500 | share 1 | 4.4 | 2.0 / 16.4 / 3.7 | 4.1 / 34.6 / 10.0 |
| 1 | 9,500 | share 1, cede | 4.7 | 2.0 / 9.0 / 40.7 | 4.4 / 39.4 / 111.1 |
| 1 | 9,500 | full | 3.2 | 2.2 / 75.8 / 282.6 | 4.3 / 96.3 / 344.1 |
| 1 | 9,500 | full, cede | 5.7 | 1.9 / 127.5 / 4.4 | 4.2 / 187.4 / 8.5 |
| 1 | 9,500 | SCHED_IDLE | 6.5 | 85.5 / 30.3 / 2.0 | 139.3 / 63.7 / 4.3 |
| 2 | 17,500 | feedback | 18.9 | 19.8 / 1032.2 / 9.6 | 28.3 / 1056.8 / 16.9 |
| 2 | 17,500 | feedback, cede | 26.4 | 3.6 / 8.9 / 7.2 | 7.5 / 18.0 / 12.7 |
| 2 | 17,500 | **feedback, cede, concede** | 9.2 | 157.7 / 10.6 / 6.4 | 183.3 / 21.0 / 11.5 |
| 2 | 17,500 | share 0.5, cede | 13.5 | 9.0 / 790.5 / 8.0 | 15.7 / 819.2 / 14.4 |
| 2 | 17,500 | share 1, cede | 8.4 | 147.5 / 364.5 / 10.6 | 164.9 / 380.9 / 21.5 |
| 2 | 9,000 | feedback | 11.2 | 25.9 / 5.0 / 3.7 | 83.5 / 10.2 / 6.4 |
| 2 | 9,000 | feedback, cede | 10.0 | 2.3 / 5.0 / 2.9 | 4.4 / 10.6 / 5.2 |
| 2 | 9,000 | **feedback, cede, concede** | 7.5 | 4.2 / 5.8 / 3.0 | 40.2 / 18.6 / 6.5 |
| 2 | 9,000 | share 0.5, cede | 10.2 | 1.9 / 544.8 / 3.3 | 3.7 / 585.7 / 6.0 |
| 2m | 17,500 | feedback | 15.9 | 3.4 / 1212.4 / 5.2 | 5.0 / 1237.0 / 8.6 |
| 2m | 17,500 | feedback, cede | 4.8 | 93.7 / 6.7 / 3.3 | 112.1 / 10.9 / 4.9 |
| 2m | 17,500 | **feedback, cede, concede** | 8.8 | 109.6 / 10.8 / 4.4 | 132.1 / 32.1 / 7.0 |
| 2m | 17,500 | share 0.5 | 9.1 | 2.5 / 7.4 / 5.0 | 4.0 / 12.0 / 7.6 |
| 2m | 17,500 | share 0.5, cede | 13.2 | 2.2 / 4.9 / 3.8 | 3.6 / 8.0 / 5.8 |
| 2m | 17,500 | share 1 | 5.0 | 91.1 / 10.7 / 6.1 | 103.9 / 20.7 / 9.7 |
| 2m | 17,500 | share 1, cede | 7.5 | 41.7 / 9.6 / 6.9 | 60.9 / 16.2 / 10.5 |
| 2m | 17,500 | full, cede | 3.9 | 7.4 / 44.0 / 6.2 | 21.4 / 57.3 / 12.9 |
| 2m | 17,500 | SCHED_IDLE | 8.3 | 3.7 / 87.0 / 4.3 | 5.4 / 107.5 / 14.7 |
| 2m | 17,500 | nice 19 | 5.6 | 44.5 / 299.0 / 9.2 | 52.0 / 309.2 / 13.3 |

Round 3 had both changes, and a fresh cluster for each run. The VM's host was busier: our cores waited
567 s for it in all, against 24 s and 68 s in the rounds before.

| round | offered/s | pace | build, s | reads | writes |
|---|---|---|---|---|---|
| 3 | 17,500 | feedback | 28.2 | 5.9 / 24.8 / 31.5 | 11.1 / 37.6 / 44.3 |
| 3 | 17,500 | feedback | 22.1 | 5.2 / 10.9 / 13.6 | 9.5 / 21.2 / 26.0 |
| 3 | 17,500 | feedback, cede | 30.7 | 5.3 / 14.3 / 10.0 | 10.1 / 26.2 / 17.4 |
| 3 | 17,500 | feedback, concede | 23.2 | 5.6 / 44.8 / 11.3 | 10.8 / 57.1 / 18.3 |
| 3 | 17,500 | **feedback, cede, concede** | 19.9 | 5.9 / 14.7 / 11.5 | 11.1 / 26.1 / 20.1 |
| 3 | 17,500 | **feedback, cede, concede** | 18.0 | 5.1 / 18.8 / 7.1 | 9.4 / 30.5 / 13.2 |
| 3 | 17,500 | share 0.5, cede | 16.2 | 2.9 / 48.9 / 23.4 | 5.6 / 60.9 / 36.1 |
| 3 | 17,500 | share 1, cede | 8.6 | 2.7 / 403.5 / 256.0 | 5.0 / 415.7 / 268.3 |
| 3 | 9,000 | feedback | 12.0 | 2.4 / 4.5 / 5.7 | 5.3 / 8.9 / 10.8 |
| 3 | 9,000 | **feedback, cede, concede** | 7.8 | 3.1 / 4.7 / 2.8 | 6.5 / 8.4 / 6.0 |

**Of these 44 runs, only that in the last row was unharmed.** None at half of peak was.

## What we chose

Feedback, with cede and concede.

- OS priority does not protect the tail: 30-299 ms in all four runs. We suspect that a starved
  thread holds up Go's collector or a lock, but did not check.
- A fixed share is fast, and right for only one load. One core a node gave 9-16 ms at a quarter of peak.
  At half, on disk, it tipped the traffic into a backlog of 340-400 ms in all three runs.
- Cede makes a share gentler and slower: half a core went from 9.1 s and 7.4 ms to 13.2 s and 4.9 ms.
- Both together were faster than plain feedback in each of round 3's three pairs, which ran at the same
  time: 19.9 s against 28.2, 18.0 against 22.1, and 7.8 against 12.0. p99 of reads was better once, worse
  once and level once. So we claim a fifth to a third less time, and no gain in p99.

Most rows are single runs, and the noise is large. The code that landed differs from the trial in one way:
it does not cede at full pace or without clients.

## Why half of peak stays harmed

The traffic alone keeps 6.1-6.8 of the 8 cores busy, and 4.8-5.5 at a quarter of peak. Feedback near its
minimum share adds about half a core. In round 3, p99 *after* the build was 1.4 to 5 times that of
*before* under every form of feedback. That phase has the maintenance and reads of the new index, and
what is left of the compactions. The way to an unharmed build is a cheaper request, not another pace.

## Spikes that remain

- At gentle paces, the worst seconds mostly fall in the second half of the build, where the ingests are. With
  flushes not paced one run had seconds of 58 and 139 ms, so they stay paced.
- Four runs of round 2 stalled once for 0.6-1.3 s, early in the build, one of them on tmpfs. We found no cause.
  Round 3 had no such stall.
- On the reused clusters, 11 of 34 runs had a p99 of reads over 25 ms *before* the build, with no job running.
  That loosens the limit that feedback learns, and explains its fast builds in round 2. Do not credit
  them to the pace.
