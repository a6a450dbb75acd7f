# Keep a congested connection on its batching writer; four other changes gained nothing

Status: removed: every write now goes through the batching writer; see [240](240-remove-mechanisms-that-gain-nothing.md).

## The problem

After [91](091-wake-fewer-threads.md) to [101](101-huge-pages.md) a request still cost some 225 µs at half of peak.
We had a list of suspects. Two changes came of it, and most of the suspects turned out small.
All figures are ours: three nodes on 8 cores of a busy host, the Tallow mix.

## A new leader searched the memtable for every key

In a profile from just after a start, reads by key searched the memtable, which [98](098-skip-the-memtable.md)
was to spare them. A new leader knows nothing of earlier writes, so it waited for a flush of all that the *store* held.
That always included its own election's entry. The first flush comes after 10 to 15 s of this traffic.

Each replica now marks when it last stored a version, and a leader inherits only that.
In the first ten seconds the search went from 6.4% of the CPU to 0.9%, one run each.
A leader that takes over under writes still searches until the next flush. If followers marked each key it would
not, but three times as many marks would be recent, all the time. We did not build that.

## At twenty million rows

3.4 GB a node in 2,000 files, with 4 GB of memory. Shares of the CPU in five seconds of one run:

| | 22,000 a second, 10 s after the start | Peak, ten seconds later |
|---|---|---|
| Gets from Pebble | 12.7% | 10.7% |
| of which the memtable, before the change above | 2.0% | 0.2% |
| finding each level's file | 2.4% | 2.6% |
| opening it; the file cache is a quarter of that | 3.2% | 3.7% |
| blocks that were not cached | 2.3% | 3.2% |
| Compactions | 1% | 16% |

The row cache hit 49% of the time. In another run, of a minute, the block cache hit 88% and was not yet full,
and the file cache hit 99.5%. So a miss is expensive because it visits five or six levels, not because of the caches'
sizes, and we left their shares alone. Only a run of many minutes could show a better split.

The 16% was a burst. In that minute a node flushed 57 MB and compacted 273.

## Who is in the tail

At 22,000 a second on 8 million rows. Medians of 18 stretches, in ms.

| | Share of its class | Share of the class's slowest 1% | p50 | p99 |
|---|---|---|---|---|
| Read by key | 92% | 76% | 0.5 | 3.3 |
| A seller's orders | 8% | 23% | 1.1 | 4.5 |
| INSERT | 45% | 46% | 2.1 | 7.9 |
| UPDATE by key | 45% | 31% | 1.9 | 6.5 |
| DELETE | 5% | 7% | 2.4 | 7.3 |
| Two rows in a transaction | 5% | 18% | 3.3 | 10.6 |

We expected the writes of several rounds to be the tail. They are a quarter of it. The lock's round costs a DELETE
0.3 ms more than an INSERT, and the transaction's rounds are its client's. In the bad seconds every kind is slow
alike. Our guess is that the shared disk stalls, and that waiting writes then hold all the client's connections.

## Frames: four tries, none kept

A throwaway build switched between them in one run. Compare only within a block.

| At 22,000 a second | Turns | µs a request | Writes to sockets | A write's p50, ms |
|---|---|---|---|---|
| As it is | 5 | 244 | | 2.7 |
| Outcomes piggyback | 5 | 237 | -3% | 2.6 |
| That, and one prompt follower: in a pair, in a ring | 5 | 246, 241 | -5%, -4% | 2.8 |
| | | | | |
| As it is | 18 | 226 | | 2.1 |
| Outcomes piggyback | 18 | 228 | -2% | 2.1 |
| That, and Raft's frames written directly | 18 | 230 | +13% | 1.9 |
| That, and readers that seldom hand calls to workers | 18 | 228 | +10% | 1.8 |

- **Outcomes piggyback.** On a busy connection, the outcome of a transaction without locks waited for the next frame,
  3 ms at most. There are too few of them to matter. In a large cluster no one connection is busy.
- **One prompt follower.** The leader sent entries at once to only one follower. The other got its entries with any
  frame, or after 3 ms, and acknowledged at leisure what was committed. But each sync already sends a frame to each
  peer, and every log still synced all the time. It had fewer bad seconds, which five turns cannot tell from luck.
- **Direct writes**, by the log's writer and by others who hold no lock. A write was 0.2 ms quicker. But at peak there
  were 23% more writes to sockets, and 129 µs against 125, since the connection's writer merges what they send.
- **Readers that seldom hand calls to workers.** Three quarters of the time spent on calls is on workers, because after
  one slow call a connection's reader stops serving calls itself for a while. Doing so only after a call of 5 ms made no
  difference.

## A congested connection stays with its writer

Direct writes showed how much the writer merges, so we tried the opposite. A connection went back to direct writes
after one batch of fewer than three frames, and a direct write seldom has more than one. It now stays with its writer for 32 batches.

| Twenty turns each | µs a request | Writes to sockets | p50 and p99 of reads, ms |
|---|---|---|---|
| 22,000 a second: as it was | 233 | | 0.63, 5.5 |
| for 8 batches | 232 | -7% | 0.62, 4.3 |
| **for 32** | 231 | -16% | 0.66, 4.5 |
| Peak: as it was | 126 | | 1.27, 7.1 |
| for 8 batches | 126 | -25% | 1.31, 7.4 |
| **for 32** | 122 | -35% | 1.29, 7.1 |

An earlier run at peak gave 124 µs, and 117 for 8 batches. So the gain in CPU is at most a few percent, and within the noise.
We keep it for the packets, which we expect to cost more between machines. We have not measured it there.

The writer yields first, and might have waited behind a build. With builds back to back, p99 of reads was 17 ms without it and 15 with.
A lone client's reads were 10% slower in four turns, and 2% quicker in twelve more.

## Allocations

`mallocgc` was 8.3% in the first profile above, and two fifths of that was the first touch of a heap that was still growing.
Inside etcd's Raft it was 2.5%, in applying 0.8%, in the gateway's commit 0.5% and in write intents 0.2%.
Raft's messages cannot be pooled from outside, and the rest is too small to measure. We changed none.
