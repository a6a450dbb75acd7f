# At half load, each way to wake fewer threads costs latency

Status: current. It follows [4740](4740-where-a-requests-cpu-goes.md), and changes nothing.
Subject: The CPU cost of a request.

**The aim** was that half of the peak should take 60% of the cores, so that a build has more. **It is missed:** here it took 72 to 81%.

## Where it goes

Three nodes with three processors each, on four cores of a very busy VM; 2 million rows, fsync on, 384 connections, the Tallow mix with the buyer index. The peak was 24,000 to 28,000 a second, at 135 to 159 µs each. At 12,500 a request cost 229 to 259 µs.

| For each request at half load | | Share of the switches of threads | |
|---|--:|---|--:|
| `sendto` | 2.5 | The log's sync, which sleeps three times | 25% |
| `recvfrom` | 3.8 | A thread with nothing to do | 18% |
| `epoll_pwait` | 1.3 | The poller | 17% |
| `futex` | 0.5 | Go's monitor | 11% |
| `fdatasync` | 0.12 | Preemption in a socket's call | 6% |
| Switches of threads | 1.35 | The nap before a steal | 4% |

Go's scheduler and monitor had 12% of the CPU, the log's write and sync 9%, and writes to peers 9%. No goroutine of etcd or of other background work reached 0.5%, but for Pebble's flush.

## What was tried

A throwaway build changed one setting every 0.26 s, in random order, for 20 turns or more. ± is a standard error. Latencies are of reads and of writes, in ms. Stalls of the machine decided p99, so it is left out.

| At 12,500 a second | CPU | Median | p90 |
|---|--:|--:|--:|
| As it is | | 0.94, 4.2 | 2.6, 8.5 |
| Two processors | -8.9 ±1.5% | 1.26, 5.3 | 3.6, 13.9 |
| One | -33 ±2% | 4.2, 12.0 | 11.8, 27.5 |
| Timer slack of 0.5 ms, for 1.5 | +4.2 ±1.4% | 0.82, 3.9 | 2.1, 7.4 |
| Of 4 ms | -3.6 ±2.1% | 1.14, 5.1 | 3.6, 19.3 |
| Syncs two thirds of a commit apart, for one third | -1.2 ±2.0% | 0.68, 4.9 | 1.9, 9.1 |
| A connection's writer does not yield | -0.5 ±1.8% | 0.86, 4.2 | 2.3, 9.1 |
| No frame is urgent | -1.1 ±1.6% | 0.84, 4.1 | 2.2, 8.4 |
| In another series: Raft's messages are written by their senders | +2.6 ±1.1% | 2.7, 10.3 against 2.8, 11.3 | |

| Statements a second, with 16 clients; 16 turns or more | pgbench | sysbench |
|---|--:|--:|
| Two processors | **-35 ±6%** | **-15 ±4%** |
| Four | -1 ±6% | +7 ±7% |
| The kernel's usual slack of 50 µs | -15 ±6% | -9 ±6% |
| Syncs are not spaced | -7 ±5% | -2 ±4% |
| Raft's messages are written by their senders | -5 ±5% | |

The percentages are of logarithms, so -35 is a loss of 29%.

## Why `GOMAXPROCS` does not follow the load

One processor less saves 9%, and makes p90 two fifths to three fifths longer. And a node cannot tell from its CPU when it may have fewer. pgbench left a third of the cores idle, less busy than Tallow at half load, and lost most.
A few clients that wait for each other send less when the node is slower, so a controller would see less load, and stay low.

## Wrong guesses

- That the slack of [4784](4784-more-timer-slack.md) would hurt blocks, whose time is all hand-offs. It helps them.
- That a leader's entries leave late, since the log's writer wakes the connection's and then holds its processor through the sync. Writing them first made no commit measurably quicker.

## Not tried again

Profile-guided optimization gained nothing in [290](290-space-log-syncs-by-the-commit-latency.md) or in 4740, so there is still no `default.pgo`.

## The next step

Fewer syncs made *reads* a quarter quicker, in one series. A sync holds one of a node's processors until Go's monitor notices, which the slack delays. A sync that holds none, through `io_uring` or Linux's AIO, might give that gain without slowing writes.
Its work would move to the kernel's threads, so measure the machine's CPU, and not the process's.
