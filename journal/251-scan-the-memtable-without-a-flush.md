# Copy the memtable into a scan, in place of flushing it

Status: current. It changes [102](102-scan-sst-files-directly.md).

## The problem

A build reads Pebble's files directly, so it first flushed the node's memtable: once for the scan and once for the verification.
A flush writes a file for every shard, adds a sublevel, and brings a compaction forward. On three VMs a task waited 0.15 to 0.67 s for each
(measured). The second flush was also the only reason that verification was a phase of its own.

## The options

Pebble has an iterator that leaves out the memtable, and none that leaves out the files.

| | |
|---|---|
| Read through Pebble's iterator | It costs several times as much for each row (102), and in the node's own process. |
| Take the recent writes from the Raft log | That is a second implementation of applying it: intents, outcomes and bulk ingests. |
| **An iterator with a block property filter that rejects every file** | Chosen. Pebble gives each file the property `obsolete-key`, and our own writer now does too. |

What the iterator shows goes into the segment as a small SST in memory, which the reader merges like any other file.

## What that iterator hides

It applies the memtable's deletions, and does not show them. They come only from MVCC garbage collection. Missing the deletion of an
overwritten version is harmless. But if a row's tombstone was written and collected within one memtable, while the row itself is in a file, the scan
would see a live row. So the store remembers collected tombstones until the next flush, and the scan adds them. A remembered tombstone is true
for ever, so the list may be too long, but never too short.

A scan still flushes in two cases: the list has passed an eighth of a memtable, as after a mass delete; or the range has a backfilled file of format version 2, which lacks the
property. The property test compares scans with a cursor through all of this.

## A wrong guess

We took Pebble's list of files for cheap, and made two lists for each segment to see whether a flush had come between. Each list allocates for every file of the store.
With 96 shards on a node, that was 1.5 GB of garbage and 1.9 s of CPU at the node's own priority, and it set off a garbage collection in nearly every build (measured, from one profile).
A scan now makes one list, and counts flushes.

The same profile showed a standing cost: each shard's report to the GC coordinator listed all files too, for 44 MB of garbage a second. Only a report that asks for sizes does so now.
