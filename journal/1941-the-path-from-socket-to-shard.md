# Serve short calls on the reader, and keep the runtime out of small socket calls

Status: current.
Subject: The CPU cost of a request.

## The problem

A request of the mix cost 165 to 185 µs on three nodes, against a goal of 63 and a floor of under 10 for a read by key. About half was spent before the shard. In a profile at the peak:

| | Share |
|---|--:|
| Protocol, plan, execution and the gateway's side of a transaction | about 20% |
| Clients' sockets | 8% |
| Peers' sockets, frames and hand-offs | about 12% |
| Go's scheduler and its monitor | 7% |
| Within those and the rest: allocation; reading clocks | 6%; 2% |

No function of the gateway had over 0.5% by itself. [Journal 91](091-wake-fewer-threads.md) had tried fewer hand-offs for 3%, when a read nearly always went to Pebble. Now that leaders answer from memory, they were worth another try.

## What each change gains

Three nodes on 8 cores of a quiet machine, with two other clusters on other cores. A scratch build took one thing out, or put one in, every 0.4 s in shuffled order. Figures are the medians of 24 turns' ratios of CPU a request, with
500,000 rows and the leaders' row cache; those marked † are of 30 turns with 3 million rows, before that cache. **Under 3% is noise.** The peak was 54,500 a second at 132 µs; at 24,000 a second a request cost 237 µs.

| Change | At the peak | At 24,000 a second | Kept |
|---|--:|--:|---|
| A first read advances its snapshot ([1940](1940-advance-a-snapshot-at-its-first-read.md)) † | -7% | 0 | Yes |
| Gets, short scans and rounds are answered on the reader, in one write for each batch | -5% | -1% | Yes |
| One reading of the raw clock serves for 250 µs † | -4% | 0 | Yes. It widens the interval by 32 µs each way. |
| `recvfrom` and `sendto` without telling the runtime † | -2% | 0 | Yes: the reader needs its write that cannot block, also under TLS. |
| **All those, with the next** | **-9%,** and 48,000 → 54,500 a second | **-2%** | |
| A caller writes for itself while calls take under 150 µs | +1% † | +2% | No; it is in `30b2d995`. Always doing so † cost 1%, and 4 to 5% under pgbench and sysbench. |
| Touching a session's 4 KB and its stack as a request begins, to overlap the cache misses | -2% | | No |
| Writes to peers at least 300 or 400 µs apart | +1% | 0 † | No |
| Timer slack of 50 µs, for 500 † | +6% | +2% | No |
| Timer slack of 2 ms | -1% | -7% | No: the median read went from 0.96 to 1.09 ms. |
| Three processors a node, for four | -4% | -7% | Not yet: 1.12 ms, and journal 91 lost a fifth of the peak that way on 8 million rows. |
| Two processors | | -24% | No: 2.2 ms. |

With the kept changes, the median read at the peak went from 5.7 to 3.8 ms, and at 24,000 a second from 1.09 to 0.96.

Allocations on one node fell from 2 to 1 for a prepared read by key, from 10 to 8 unprepared, and from 29 to 21 for ten rows through an index. That was not timed: by the profile it is under 1%.
A write still allocates about 100 times, most of them in the commit, the shard and Raft. No second path for statements by key was built. Starting a statement, with its privileges, plan and locks, is under 4% of the mix, which bounds what one could save.

| 16 clients of one node | Before | After | PostgreSQL with two standbys, on the same cores |
|---|--:|--:|--:|
| `pgbench -S`, a second | 28,700 at 136 µs | 30,900 at 116 µs | 47,000 to 62,000 |
| `oltp_read_write`, statements a second | 9,500 | 11,800 | 30,000 to 48,000 |

Those are 12 turns each, on a cluster that had just started, and six runs of 2 s of PostgreSQL. "Before" has the row cache and the cheaper commit.
Of sysbench's gain, 4% † is from running a call's scans in turn until they prove long: a goroutine for each had spent 7% of the CPU on growing its stack.
A third of what is left is its four ranges of 100 keys, each of which asks all 12 shards.

## Wrong guesses

- **We expected packets to be the cost below the peak.** Between 1.0 and 2.2 writes to peers a request, the CPU was the same. What moves it there is how many threads may wake, and how much shares each sync of the log.
- So a saving does not free a core below the peak: cheaper requests make smaller batches.
- Skipping the read that finds nothing would save under 1%, and cannot be done through Go's poller, which forgets a socket's readiness before each read.

## What is left

At half load a request costs 1.8 times what it does at the peak, with 1.3 switches of threads against 0.3. Fewer processors and longer naps each free half a core of the eight, for about 0.15 ms on the median read.
The next step is to run both on a large table with its compactions, and perhaps to use them only while an index is built.
