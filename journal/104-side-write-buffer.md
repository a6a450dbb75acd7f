# Keep a new index's live writes in a side-write buffer until its files are ingested

Status: removed. Since [260](260-backfill-while-absent-and-catch-up.md), no write touches an index before its files are ingested.

## The problem

[42](042-ingest-into-the-last-level.md) lifted an index's live writes out of the way of its ingest. That got the files into the last level,
but each shard's ingest still cost two flushes of the whole node. With 12 shards that is 24 flushes of about 60 files, and the
compactions that they bring on. The worst seconds of a build fell there.

Reading Pebble's `ingest` showed a worse case. If four things already wait to be flushed, an ingest or excise does not join the queue.
It waits for the flush while it holds a sequence number, and no later write on the node becomes visible until then. Our flushes are paced,
so that is long. A drop ran twelve excises at once, and each adds two things to the queue.

## Options

| | |
|---|---|
| One ingest for each node | Pebble excises one span at a time, and the spans of two shards are not adjacent. Without the excise the index is rewritten. Every shard would also wait for the slowest. |
| Backfilled entries in a span of their own | Every read merges two spans for ever. |
| A second store for each index | A commit is no longer one batch. |
| **Keep live writes out of the span until the files are in** | Chosen. |

Only the last was built.

## What it does

The gateway marks each write to an unpublished index as a side write. A replica puts those in the side-write buffer, a queue of records outside the
index's key span. The span stays empty, so the ingest overlaps nothing: Pebble adds the files to the last level with one write to its manifest, and
they are durable at once. Then the replica drains the buffer into the index. It does so again when it applies the end of the pin, which covers a
restart, a snapshot and a shard with no SST set. Nobody reads the index before that entry.

The one user of the buffered entries was the check for duplicates. It never could be trusted before the ingest, and the proof of uniqueness begins
after the pin has ended.

The lifting of live writes, its recovery record, the lock on the shard's writers and the wait in `ViewShard` ([77](077-review-of-sst-ingestion.md)) are
gone. So is the bound of 8 MB, over which a build fell back to rewriting the index. Ingests and excises that do overlap the memtable go one at a time,
and flush.

## Measured

8 million rows, 12,000 requests a second: all 36 ingests went to the last level, and none caused a flush.

## What it costs

A side write is stored twice. A shard that gets no SST set drains its buffer while it applies the log, so its writes wait for that.
