# Cache rows at the shard leader, and ask the kernel for short time slices

Status: current, but [1901](1901-a-row-cache-that-knows-what-is-absent.md) replaces the cache.

## The problem

At the baseline a Tallow request took about 205 µs of CPU at peak, all three nodes
counted. The profile was flat: a fifth in system calls, a fifth in Pebble's reads, and
nothing else over a tenth. Half of peak then keeps 5.8 of 8 cores busy, since little is
batched at that rate. That is what leaves a build so little room.

All figures are ours: three nodes on 8 cores. The machines were noisy. One setting
measured twice differed by up to 30%, so only the larger effects mean anything.

## Peak, one change at a time

8 million rows, on a 32-core VM that ran nothing else, in shuffled order:

| Thousands of requests a second | Three runs | Kept |
|---|---|---|
| As it is now | 40.9, 32.3, 40.0 | |
| Without the leader's row cache | 30.3, 35.4, 36.5 | the cache |
| Without yielding before a socket write | 34.9, 33.7, 36.0 | the yield |
| A 12 MB memtable, not 64 | 39.7, 25.8, 34.0 | 64 MB |
| Huge pages for Pebble's memory | 33.0, 32.2, 35.0 | no |
| GOMAXPROCS 3 | 29.2, 31.9, 38.2 | no |
| GOMAXPROCS 4 | 39.9, 40.7, 38.6 | no |

The medians favour the cache and the yield by about a tenth each. The ranges overlap.

**The row cache.** A read by key took 27 µs in Pebble, where we had guessed 5: a search of
the memtable and of each level, every step a cache miss. The leader handles every write, so it
can keep the newest version of what it has read. It hit 58% of reads on 3 million rows.

**Wrong guesses.** On the busy machine huge pages and GOMAXPROCS 3 had each looked like a gain
of 8-10%. Neither held.

## At half of peak

Single runs at 19,000 requests a second, on the busy machine.

| | CPU, µs a request | |
|---|---|---|
| Always yield before a write | 301-313 | |
| Yield only after a batch of three frames or more | 292 | kept |
| Sync the log at most every 0.8 ms | 302 | half the fsyncs, and no CPU saved |
| That, and 0.4 ms between writes to a socket | 285 | not worth doubling a read's latency |

We expected batching by time to save a seventh. It did not: what it saves on system calls
goes on waking threads, which is a fifth of the profile at this rate.

## The tail

- **The kernel's time slice.** A request passes between threads several times, and each
  may wait 2.8 ms behind a busy one. Nodes now ask for 200 µs. In one pair of runs, p99 of
  writes during a build was 6.6 ms with that and 11 ms without, and p99.9 was 11 against 30.
- **Go's garbage collector** took every idle core for 10 ms, several times a second. The heap may now
  grow by eight seconds of allocation, within `--memory`. We saw the cycles in a trace, but
  could not separate the gain from the noise.
- **Our MVCC garbage collector** handled five seconds of garbage at once, on all shards
  together. It now follows its queue at twice the speed of the writes. We first blamed the old
  way for the baseline's collapse of peak after a build. That was probably wrong: its clients
  were by then seconds behind.

## Smaller things

- A commit no longer looks up its own id to see whether a recovery query has already refused
  it. Such a query instead raises a timestamp below which the shard accepts no attempt. That
  was 2.6% of the profile.
- Followers apply 32 entries at a time. A prepare whose outcome is in the same batch is never stored.
- Two large attempts are compared by skipping, not key by key. That was 9% of a COPY.

## COPY into the indexed table

250,000-276,000 rows a second on 2 million rows, and 156,000 on 3 million with 16 connections.
Two fifths of the CPU is flushes and compactions, and a fifth is the memtable: each row is nine
random inserts. The design that avoids this is the backfill's: sort a large COPY and ingest it.
[108](108-bulk-ingest-large-commits.md) does so.

## Next

1. One connection between two nodes, so that replies share writes with requests.
2. One prepare for each node, not each shard, and Raft entries that span a node's shards.
3. Answer a cached read on the connection's own goroutine. Done, with a second look at GOMAXPROCS, in [91](091-wake-fewer-threads.md).
