# Where a request's CPU goes, and what did not lower it

Status: current.
Subject: The CPU cost of a request.

**The aim** was twice PostgreSQL's requests for each core. **It is missed by far.** The two small changes here are all that gained.

## The method

Three nodes on three or four cores of a VM, 1 to 1.5 million rows, fsync on, 384 connections, the Tallow mix with the buyer index. Compilers and tests kept the machine's other 27 cores busy, with a load average of 20 to 150.
Unchanged code cost from 150 to 240 µs a request at peak, and 320 to 400 at two fifths of it. So only these comparisons mean anything:

- *Shares of a profile,* by `perf` with kernel stacks.
- *Turns:* a throwaway build changed a setting every 0.2 s, in random order, for 30 to 40 s. ± is a standard error.
- *Pairs:* two clusters on the same cores at the same time, and then with their directories exchanged.

The VM has no counters of cycles or cache misses. Nothing ran on separate machines, or for more than a few minutes.

## The profile

Percent of all three nodes' CPU. Each sample counts once, in the first row that fits it.

| | Peak | Two fifths of peak |
|---|--:|--:|
| The planner's sampler, after a start | 3.9 | 0 |
| etcd | 3.2 | 3.0 |
| Flushes, compactions, the sweep | 5.6 | 0.7 |
| Allocation, and Go's collector | 8.0 | 6.9 |
| Go's monitor thread | 3.4 | 3.7 |
| Go's scheduler | 5.1 | 11.5 |
| Channels | 3.1 | 2.8 |
| The log's write and sync | 1.9 | 7.8 |
| Clients' sockets | 11.0 | 7.0 |
| Peers' sockets | 4.4 | 10.5 |
| Maps, timers, clocks, mutexes, metrics | 5.5 | 5.5 |
| Encoding messages | 4.0 | 3.9 |
| etcd's Raft library | 2.5 | 3.1 |
| Pebble's reads; its writes | 2.8; 2.9 | 1.4; 1.8 |
| The row cache | 2.1 | 1.9 |
| `sql`, `pgwire`, `exec`, `table`, `codec` | 13.4 | 11.7 |
| `txn`, `shard`, `replica`, `transport`, `clock` | 13.1 | 13.4 |

By kind, at peak: the gateway's part of reads by key and of scans is about 15%, of writes 9%. Writes take roughly another 30 points at leaders and followers, with the log and the store.
None of our functions has 0.5% but the search of the row cache. No place that allocates has over 0.6%.

With `--memory 192MB`, below the size of the data, Pebble's reads were 11%, compactions 8% and the collector 5%. Under a fifth of a miss is the read of its block. Most of the rest is finding, opening and searching a file on each level.

## What gained

| Change | Its function's share of the CPU, under sysbench's `oltp_read_write` |
|---|---|
| An inline reply is built in pooled space | `tryScan`: 6.8%, then 5.6% |
| A one-byte integer is encoded and decoded without a call | `wire.run`: 4.4%, then 3.6% |

Each is one profile before and one after. Both are too small to see in the whole.

## What did not

| Tried | Change in CPU for a request | |
|---|---|---|
| Prefetching a connection's session and stack when its request arrives | -4 ±4% at peak, 0 ±1% below | The gateway's own share fell from 15.7 to 14.1%, and the prefetches took 0.4. That does not pay for assembly. |
| Queuing proposals even while syncs seem slow | -2 ±4% at peak | A group has about one command for each sync anyway. |
| A leader applying 116 entries at a time, not 16 | -2 ±4%; 0 ±2% | |
| Sending outcomes with the next frame | +2 ±1% | |
| Coalescing all writes to peers, for 250 µs; for 500 µs | +2 ±2%; 0 ±1% | The timer's wake-ups cost what the packets save. |
| Syncs at least 2 ms apart | 0 ±1% | They were already, on this disk. |
| Two processors for a node, not three | +6 ±6% at peak, **-6 ±1%** below | As in [410](410-fewer-processors-on-shared-cores.md), where reads paid for it. Not taken. |
| A connection's writer not yielding first; callers writing their own frames; all other senders doing so | 0, +1 and -1, each ±1% | As in 410, although a wake-up costs far more on this machine. |
| Profile-guided optimization | -2 to +2% in eight pairs at low load; -12 to +10% in four at peak | A first series showed 1 to 13% less at low load, in six pairs of six, and a second, with a new profile, did not repeat it. It would also compile everything twice. |
| `O_DIRECT` and `O_DSYNC` for the log | 95 µs a sync, against 105 | In a C program. The thread sleeps three times either way. |
| Zeroed segments for the log | 105 µs a sync, against 188 | But the log is on reused files after its first 32 MB. |
| Huge pages for the program's code | None | The kernel had mapped four fifths of it so already. |
| Running the reads of one poll as a batch | Within the noise | In an earlier trial, whose code and raw results were not kept. |

**Wrong guesses.** That a flat profile meant misses on each connection's own memory: removing them gave one point. That scans which miss the cache explain the loss once the new index is read: they are 2 to 4% of the CPU. The index's entries in each write, and up to twenty fetches for each scan, are probably the rest.

## The next step

Below the peak, a third of the CPU goes to waking threads: the scheduler, the monitor, the sync's three sleeps, and a packet for nearly every message. An idle cluster of three took 0.33 cores here, nearly half of it in the scheduler and the monitor, and a third in etcd.
etcd commits 13 times a second, and a node reads from it 11 times. The largest callers are the renewal of a node's lease, and four elections that each poll. That costs a tenth of a core, and a build gets little more than one.

At peak, writes are a fifth of the requests and two fifths of the CPU. Commits that keep their own outcomes could share only calls and log entries, by our estimate 8%, since each still needs its intent, its prepare and its outcome on every shard.
The large step is fewer participants for an insert: index entries that stay on their row's shard, or that one entry in one log commits. That is a change of design, and was not tried.
