# Merge scans over hashed shards, and fetch for all streams in one round

Status: current.

**Problem.** Rows are spread by hash, so an ordered range is a merge of all shards. With 800 of them it must stay in
bounded memory. Round trips are expensive, so it must need few, and a LIMIT must not fetch the table.

All figures are ours: 500,000 rows of about 135 bytes on 100 real shards, in one process on a shared machine. The counts
are exact. Times are left out, since calls within a process hide what a round trip costs.

## When to fetch

1. A goroutine for each shard, reading ahead. 800 goroutines and calls for each scan, and a portal that is left open
   must stop them.
2. Fetch a page when a shard's stream of rows is empty.
3. When one is empty, fetch for all that have used half of their page, with one call to each node.

| Whole table, in order | Rounds |
|---|---|
| 2 | 2,218 |
| 3 | 46 |

Chose 3; 1 was not built. Hashing makes the streams run low together. A scan does nothing between calls, so it has no
Close. The price is that fetching and consuming do not overlap.

A round brings 4 MB, shared among its streams, and a stream holds at most one and a half pages. A page has at least one
row, so very wide rows on very many shards exceed this.

## The first page under a LIMIT

Each shard could hold all of the first n rows, so the safe page is n. The likely share is n divided by the shards. We
ask for one and a half shares plus some spare rows, and grow fourfold each round. Means of 100 scans, as rounds / rows fetched:

| Page | LIMIT 10 | LIMIT 100 | LIMIT 1,000 |
|---|---|---|---|
| n | 1 / 1,000 | 1 / 10,000 | 1 / 21,997 |
| spare 1 | 9.8 / 1,142 | 6.7 / 6,849 | 2.1 / 5,548 |
| spare 2 | 1.3 / 203 | 4.2 / 1,580 | 1.9 / 4,507 |
| spare 4 | 1 / 400 | 1.2 / 510 | 1.5 / 3,171 |
| **spare 8** | 1 / 800 | 1 / 900 | 1 / 2,300 |

Too small a page is the worst choice on both counts. Eight never needed a second round. It is wasteful for a tiny limit
on many shards, where four would do.

## Many ranges

An IN list of a thousand values is a thousand spans. One stream for each shard would take them one after another, a round
trip each. So spans go in waves of up to 256 streams, in key order. Whole primary keys skip all this, and are one batch
of gets.

## A read by key

`BenchmarkReadByKey`, a whole transaction with the shard in the same process: 4.7 µs and 21 allocations, the shard's and
the store's included.
