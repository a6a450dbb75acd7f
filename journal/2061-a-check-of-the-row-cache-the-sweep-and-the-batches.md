# An independent check of the row cache, the sweep and the build's batches: wide values pay for their sweep

Status: current.
Subject: Backfill: scanning, sorting and SST ingestion (bug).

It covers [1901](1901-a-row-cache-that-knows-what-is-absent.md), [1902](1902-sweep-garbage-in-key-order.md), [1960](1960-a-build-works-in-batches.md) and [1961](1961-read-the-side-log-ahead.md). It found no wrong answer.

## The sweep fell behind on wide rows

A sweep spends a step on each version and on each kilobyte, but a write paid for about six steps whatever its size. So a lap over rows of 100 KB took 17 overwrites for each row, where the design wants a sixth.

One shard with 2,000 such rows (200 MB), a retention of 20 s, and 20 updates a second of the last hundred rows. One run each, after 110 s:

| | Versions collected, of 2,200 overwritten | Size |
|---|--:|---|
| Before | 0 | 420 MB, and growing by all that was written |
| After | 1,599 | level, between 248 and 276 MB |

| Option | |
|---|---|
| An overwrite pays by its new value's size | A deletion has no value, so a table of inserts and deletions would still fall behind. |
| A sweep spends only on versions | A small update would have six large rows read, and one large hot row among small ones would still pay too little. |
| A sweep earns by the bytes that it deletes | It would stall in a long span with no garbage. |
| **Each value counts when it is written, towards its index's next tally** | Taken, and the only one built. All growth pays once, an index that only grows is never swept, and no record changes. |

A restart forgets the bytes that are in no tally yet. That slows one lap at most.

A smaller one: a lap that had finished stayed listed if another index's sweep then failed. It was dropped at the next step, together with its new credit. New garbage now restarts it.

## What held

| Hypothesis | How it was tried |
|---|---|
| A row, an absent key or a head goes stale | 150,000 operations against a model, with the invariants that compare each hit with the store. Keys and values lay around the cache's size limits, with bulk commits and both directions, through builds, splits, kills and `VACUUM FULL`, at a retention of 2 s. |
| Nodes of `32c6bd69` need the change log where it is no longer written | The same for 217,000 operations, in an upgrade node by node, beside reads of a table larger than the cache. Builds and splits ran in the mixed cluster. |
| A batch derives another entry than a write does | 25 types in five kinds of index, with added, dropped and widened columns: 250 checks |
| Any user may run `VACUUM FULL` | It is refused with 42501. |
| A load or a fill races with a commit or an eviction; freed pages are read; an ingest passes the cache | Read only. Tickets, copies under the mutex and an index's phase cover them. |
| A sweep removes what a pin, a filling child or a reference mark needs; the direct scan's fast path passes a deletion | Read only |

## Open

`VACUUM FULL` of 130 MB took 2 s on idle nodes. Under traffic, on cores that other processes starved, it took more than 100 s. It was waiting for a paced compaction, and those that sweeps ask for
go one at a time. A collector that wants one waits likewise. That should be measured at peak on a quiet machine.

Unlike PostgreSQL's, it runs in a transaction block, and passes over options that it does not know.
