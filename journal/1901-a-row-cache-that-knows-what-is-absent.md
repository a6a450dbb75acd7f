# A row cache that loads its index, knows what is absent, and keeps the heads of scans

Status: current.
Subject: The CPU cost of a request.

It replaces the cache of [47](047-row-cache-and-short-time-slices.md). [1900](1900-keep-the-layout-and-put-memory-in-front.md) has the problem and the roofline.

## The decisions

**Misses pay for loading.** A miss costs as much as loading 35 rows in key order. So each miss has the next 16 KB of its index loaded, at the pace of background work, while that evicts nothing.
An index that nobody reads is never loaded, a new leader warms up in proportion to its traffic, and data that does not fit costs one cacheful, once. Loading everything at an election would have put seconds of CPU into each failover.

**One range for two purposes.** To know that a key is new, the cache must know all the keys around it. A high-water mark fails when several clients' rising keys interleave, and a filter of all keys needs a scan of the whole index.
But if loading goes from the last key down, what is loaded is a range up to the end. It covers rising keys after the first few misses, and random ones once the index is all in. An eviction moves its floor above the evicted key.

**Heads are patched.** We worked out that dropping a seller's list at each of its inserts would hit 52% of reads. A shard does not know where a prefix ends, so a write tries each length that has had a head.
Index entries may be stored out of order, and a head keeps no tombstones, so an entry that is older than the head and is not in it cuts the head short there. A head that is too short is continued from where it ends.
That was meant only to be simple, and it is what makes the front of a queue cheap: each tombstone is passed once.

**Pages come from malloc, and are borrowed from the block cache.** We first meant to map a region. But malloc keeps the memory of evicted blocks, so the node would have held both, and a fixed split takes
the block cache from tables that are only scanned. Pages of a block's size reuse its memory.

**Extendible hashing,** because doubling one table of a million slots would hold the shard's mutex for tens of milliseconds.

## Measured

Shares of the CPU of three nodes on four busy cores, 3 million rows, at peak, 30 to 58 s after a start. One run each, so only the large differences count.

| | Before | After |
|---|--:|--:|
| Reads by key (loading) | 8.7%; 68% hit | 3.0%; 97.6% hit, counted from the start |
| Checks of writes (the resident range) | 1.7% | under 0.5% |
| Short scans (heads) | 3.5% | 2.2%; 65% hit, and rising |

The whole was smaller afterwards: 163 µs a request against 200.

**A wrong guess:** that a hit would take 0.25 µs. It took 1.1 in `BenchmarkGet`, and about 2 in a node. In a virtual machine, each miss of the processor's cache is a miss of the TLB too.
So a large node has malloc use huge pages, which [47](047-row-cache-and-short-time-slices.md) could not tell from noise by the peak alone. By itself that took the search of the cache from 2.5% to 1.5%, and inserts into the memtable from 7.5% to 5.6%,
while the decoding of log entries, as a control, went from 1.5% to 1.6%. The node's resident memory rose by 3%.

**Borrowing works.** On a node of 2GB whose block cache scans had filled, the row cache then grew to its limit of 487 MB, and the resident memory by 88 MB.

## How it is checked

With the tag `invariants`, every hit is compared with the store. That holds the mutex, and tests of large statements timed out under the race detector on a starved machine. So there it is only a shard's first 16 in each 100 ms, and one in 32 after those. `TestTheCacheAgreesWithTheStore` delays fills, writes out of order and changes the share, in pools from no page to 500.

## What is left

Builds that began 8 s after a restart were seen to take 6.6 to 11.7 s, against 4.9 to 6.0 earlier. Loading is one suspect, since it shares their pace, and it now stops while an index is pinned. That was not measured.

The check of a unique secondary index, and of a foreign key's parent, asks about a prefix, and still reads the store. Leaders have equal shares, however unequal their traffic.
