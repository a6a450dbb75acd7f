# Prefetch the cached rows of a batch of keys

Status: current.
Subject: The CPU cost of a request.

**The problem.** Under sysbench's `oltp_read_write` the search of the row cache was the largest function, with 5 to 8% of all CPU. It does almost nothing: it waits for memory, once for a slot and once for an entry.
A range of 100 keys asks each shard for about eight. Their lookups are independent, but so much code lies between two that the processor does not overlap them.

**The change.** Before each sixteen lookups, [`Prefetch`](../internal/kv/shard/rowcache/prefetch.go) reads all their slots, and then all their entries. These are plain loads in short loops, so it needs no assembly.
Listed ranges, reads of several keys, and the loading of a resident range call it. A lone key pays one comparison.

Three nodes on four cores of a very busy VM, with 16 clients of one node. A throwaway build switched it on and off every 0.26 s, in random order. ± is a standard error.

| Without it | Turns | CPU for a statement | Statements a second |
|---|--:|--:|--:|
| `oltp_read_write`, 4 tables of 100,000 rows | 44 | +7.8 ±2.7% | -5.1 ±2.5% |
| Ranges of 100 keys alone | 22 | +7.1 ±4.6% | -7.7 ±4.3% |
| A lookup join of 500 keys into 500,000 rows | 22 | +8.9 ±2.7% | -8.8 ±4.2% |

In two alternating pairs of profiles of sysbench, `readCachedPage` had 10.4 and 11.1% without it, and 6.2 and 5.9% with it.
In `BenchmarkGet`, sixteen lookups among four million rows took 11.4 to 16.3 µs, and now take 3.2 to 4.9. A miss is unusually slow on this machine, so a quiet one will gain less. The loading was not timed by itself.

**It does nothing for the Tallow mix,** whose reads bring a shard one or two keys. The search is 1.7% of that. To overlap the keys of several shards, a reader would have to take each leader's mutex three times.
