# Rehearse probes, and answer short ranges from the row cache

Status: current.
Subject: The CPU cost of a request.

## The problem

The last order of each of 100 buyers, by `LATERAL`, made 101 round trips. The floor is two. A range of 100 integer keys, and `min` or `max`, sought in Pebble on all 12 shards, which was 40% of their CPU and 30% of sysbench's.

## Probes

| Option | Result |
|---|---|
| Decorrelate `LIMIT` into a window over a lookup join | Not built. It reads all of a parent's children, and serves one shape. |
| A coroutine for each probe, which yields at each read | Not built. Probes share their parameters, and each would grow a stack. |
| **Rehearse each probe up to its first read, make those reads together, and then run it** | It knows nothing of a probe's meaning, so it serves `LATERAL` and subqueries alike. A probe is opened twice. |

The answers are only a cache at the statement's snapshot ([`table/prefetch.go`](../internal/table/prefetch.go)). So an error in a prefetch is dropped, and counts only if a real run meets it.
Statements with effects or routines are left out, and so is SERIALIZABLE, where a needless read is a needless conflict.

## Short ranges

To read 100 keys as 100 gets would be quick from the row cache, and several times slower than today from the store, and the gateway cannot know which.
So it sends the scan as before, and lists the keys that the span can have. The shard uses them if its cache knows them all. `min` and `max` share the cached head of their prefix, and skip its NULLs.

## What each gains

Three nodes on 4 busy cores, one client, one run each, with no raw results.

| Milliseconds: best, and mean CPU | Before | After |
|---|--:|--:|
| 100 probes, by rehearsal | 2.6, 6.6 | 1.2, 3.0 |
| 100 keys, by listing them | 0.28, 1.0 | 0.14, 0.5 |
| `min` and `max`, by heads | 0.32, 1.05 | 0.17, 0.6 |
| The same after the oldest 50,000 rows were deleted | 9.6, 40 | 0.17, 0.6 |

With 16 clients, [sysbench](../bench/results/oltp.txt)'s `oltp_read_write` served 0.33 to 0.40 of replicated PostgreSQL, and 0.36 to 0.42 before: our rate rose by a sixth, but PostgreSQL's on those cores did too.
`oltp_read_only` served 0.23 to 0.33, rising as the cache filled, against 0.23 to 0.27. `pgbench -S` stayed at 0.52 to 0.61, and pgbench's own mix at about 0.8.

**We had expected a quarter more from sysbench.** The seeks are gone from its profile, but a range still sets up a pushdown and a page on 12 shards, and 15% of the CPU is allocation.
So a cached row is now sent whole rather than trimmed, and a short range is grouped at the gateway. That was not measured by itself, and a later run showed no better ratios: 0.31 to 0.34, and 0.27 to 0.28.

## What is left

A read by key spends a third of its CPU in the kernel, on four messages where PostgreSQL has two. Only reading at the gateway's own replica would remove that hop.
