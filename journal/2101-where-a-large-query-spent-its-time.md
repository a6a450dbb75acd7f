# Read scans ahead, and keep a join's table flat

Status: current.
Subject: The CPU cost of a request.

## The problem

An independent check times 35 everyday operations on a million orders, beside PostgreSQL on the same 8 cores. `NOT EXISTS` over 1.5 million rows took 6.1 times as long, a report on three tables 4.3, and an `ILIKE` 4.1.

The roofline: a step of Pebble's iterator takes about 0.25 µs, on any of the 8 cores, so the shards need 0.05 s for those rows. The gateway joins on one core. At one cache miss a row that is 0.2 s, which is also PostgreSQL's time with three processes. We took 1.29 s.

## What each change gains

Three nodes on 4 cores of a machine at a load of 40 to 100, one run each. Trust the CPU to about 10%, and the elapsed times less. There are no raw results.

| Milliseconds, elapsed and (CPU) | `NOT EXISTS` | The report | `ILIKE ... ORDER BY id` |
|---|--:|--:|--:|
| Before | 1,860 (2,800) | 2,550 (3,500) | 770 (1,490) |
| Flat arrays for Go's map, linked in one pass, with adjacent hashes for adjacent keys; no counting of work for each row | 1,190 (1,930) | 2,200 (3,030) | 800 (1,330) |
| Also: the next round is read ahead; a stream with a nearly empty page joins every round; `LIKE` skips by `IndexByte` | 1,180 (2,160) | 2,030 (3,060) | 490 (1,080) |

- **The map was a third of the gateway's time,** nearly all of it in the first load of a group's control word.
- **Reading ahead needs an idle core,** which that machine lacked, so it was not measured by itself. It is done only for rows that are certain to be wanted, and only in a scan's second round and later, when it has its quota.
- **The `ILIKE` was slow for another reason than we guessed.** Its ordered scan made 21 calls for 36 pages: a stream with one match in hand was not "low", so the shards worked one at a time.

Three smaller changes were measured only together with those: a scan decodes only the needed columns, a shard's groups share their slices, and a window moves only the edges that its functions use.

On a quiet machine, as multiples of PostgreSQL's time, with [journal 2102](2102-short-scans-and-probes.md). Each column is one run of the check, which takes medians of three or more turns.

| | Before | After, beside two other benchmarks | After, alone, at `6872aac7` |
|---|--:|--:|--:|
| `NOT EXISTS` | 6.1 | 3.4 | 3.4 |
| 100 `LATERAL` probes | 5.4 | 1.1 | 2.0 |
| A cascading `DELETE` | 4.6 | 5.0 | 3.7 |
| The report | 4.3 | 3.0 | 2.9 |
| `min` and `max` | 4.3 | 2.8 | 3.1 |
| `ILIKE` | 4.1 | 1.0 | 1.0 |
| A page at an `OFFSET` of 100,000 | 3.8 | 2.1 | 2.7 |
| 100 keys by range | 3.3 | 2.2 | 2.1 |
| A window | 1.5 | 0.7 | 0.9 |
| A read by key, right after the load | 1.4 | 3.6 | 3.3 |
| 100,000 groups | 1.2 | 0.5 | 0.7 |
| The median of all | 1.8 | 1.8 | 1.8 |

The median is that of the small queries, whose time is their hops between nodes.
**The read by key got slower in both runs, and we do not know why.** It is the first thing timed after the load. On a tenth of the rows, and under `pgbench -S`, it is unchanged.

## What did not help, and what is left

- **A cascading `DELETE` of 50,000 rows is no faster that we could measure.** Its 50,000 searches for children now share an iterator on each shard, which took them from 0.9 s of CPU to 0.3, and it locks 8,192 rows at a time.
  But the gateway's own second, in small parts, is serial: the write set, the removed keys, which it derives twice, and the locks, which must go shard by shard.
- **A third of a join's time at the gateway is still cache misses.** Probing 64 rows at once would overlap them, but a row is valid only until the next, so each would be copied. We put that at 15%, and did not build it.
  To pass PostgreSQL, the probes must run on several cores, and an `expr.Env` serves one.
- **`CREATE TABLE AS` of a million rows fails,** as does `pgbench -i -s 10`, at a transaction's 64 MB. A table that the transaction has made could be loaded in batches, as `table/load.go` does an index, once a job can answer for an id that has no published table.

## The price of a fetch

[Journal 2021](2021-ask-the-planner-which-index-to-build.md) measured a fetch at about 10 entries, against a price of 4, so an index was chosen for a fifth of a table. A request for a page must cost no less, or a secondary index would beat the primary key.
At 10, a tenth of a table went to a scan, although a fetch from the row cache is several times cheaper than one from the store. Both are now 7, which turns at 12.7%.
Afterwards, on the busy machine, 75,000 fetches of 750,000 rows took 6 times the elapsed time of as many entries from the row cache (4 times the CPU), and 25 times when cold. The planner does not know what is cached.
