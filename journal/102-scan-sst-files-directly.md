# Scan SST files directly for a build, bypassing Pebble's iterator and cache

Status: current; [251](251-scan-the-memtable-without-a-flush.md) removes the flush.

## The problem

Half of a build's CPU went to reading: the table, and then the index to verify it. Each row passed
through Pebble's merging iterator, and each block through its cache, where it evicted the traffic's.

## Options

We read Pebble's source for a way round. Only the last of these was built.

| | Why not |
|---|---|
| `ScanInternal` | It uses the block cache too. |
| `NewExternalIter` | It has buffers of its own, but takes only files without sequence numbers. |
| A second, read-only store with a small cache | It needs a checkpoint of every shard, and keeps the merging iterator. |
| Our own merge over `sstable` readers | Chosen: `store.SSTScan`. It has since got a scanner of its own ([114](114-own-sst-block-code.md)). |

An SST scan lists the files of a range of keys, opens them, and merges their entries by key and sequence
number. It reads 64 KB at a time into pooled buffers. An open file stays readable whatever Pebble does with
it. So the pin is checked only when the scan opens its next range of keys, and a paused build holds no
replica, memtable or version of Pebble's.

The price is that our code now depends on four of Pebble's internals: an ingested file's sequence number is in the
manifest, an excised file is virtual, deletions hide older entries, and so do deleted ranges. A model test
compares an SST scan with a cursor over random stores, while they are flushed, compacted and collected. We
broke the scan in six ways. The test caught five, and the sixth once it deleted single versions as well.

## The memtable

Pebble has no public way to read the memtable alone, with its deletions. Without those, a row whose tombstone
was written and collected since the last flush would come back from the files. So an SST scan needs a flush
first.

The first version flushed for each shard's verification. That would have brought back the flushes that
[104](104-side-write-buffer.md) removes. Verifying only the ingested files needs none, but would miss a
live entry whose row was deleted below the snapshot. So verifying became a third phase, and a node's tasks
share one flush. A build now flushes twice on each node, and a unique one a third time.
`TestVerificationSeesLiveWrites` plants such an entry. A verification also drains the side-write buffer,
since a shard may get no SST set, or restart just after its ingest.

`check_index` flushes too. So on a full disk it hung, until [113](113-fail-flushes-on-a-full-disk.md).

## Measured

`go test ./internal/jobs/backfill -run - -bench Pipeline -cpu 1`, in ns a row, two runs each, in turn. Both sides have
columnar blocks. The two middle columns gained from the changes in [103](103-sort-in-small-runs.md).

| | scan, derive, partition | sort runs | merge, write | verify | all |
|---|---|---|---|---|---|
| Cursor | 424, 455 | 77, 86 | 224, 215 | 130, 146 | 854, 903 |
| SST scan | 249, 248 | 58, 58 | 176, 168 | 60, 60 | 544, 535 |

We did not measure what the traffic gains from keeping its cache.
