# Ingest into Pebble's last level, so that a build leaves no compaction debt

Status: current, but [104](104-side-write-buffer.md) replaces the lifting of live writes.

All figures are ours: 20 million rows, three nodes on 8 cores, 12 shards. Other work
loaded the machine throughout, so trust the bytes and the ratios more than the seconds.

## The problem

The first idle build took 46 CPU-seconds, and then 52 more in the next 15 s. That was
compaction. Pebble's event log showed three causes.

**1. Files that span several indexes.** A 2 KB flush of shard records made a compaction rewrite a 51 MB
file whose bounds merely enclosed it. Ingested files landed in levels 0, 4 and 5 for the same reason.
Files now end at the borders of any index of 4 MB or more (`store/boundaries.go`). The compaction after an
idle build fell from 52 CPU-seconds to 2. Loading the table fell from 142 s to 84, because files of
rising keys now move down the levels without being rewritten. The cost: a flush writes about 60 files,
each with its own sync.

**2. Reading.** Pebble takes a scan as a reason to compact what it read. We turned that off.

**3. Live writes.** Under traffic the new index already holds a few thousand entries.
Pebble must put an ingested file above all that it overlaps. One node then rewrote 370 MB
for a 200 MB index, in 19 s of compaction.

| Option | |
|---|---|
| Compact the live entries down first | The files land one level above them, and are still rewritten. Not built. |
| Keep backfilled entries in a key range of their own | Every read of the index merges two ranges for ever. Not built. |
| Lift the live entries out, ingest with an excise, put them back | The files go to the last level. 19 s of compaction became 3. |

An excise is Pebble's removal of a whole key span in one step. `Store.Underlay` does the lifting. What
is lifted goes in with the files, as one record, so a crash or a Raft snapshot in between loses nothing.
A test crashes it before every disk operation. Over 8 MB of live entries, it falls back to a plain
ingest.

## Not stalling the writers

With `DisableIngestAsFlushable`, every write on the node waits for the ingest's flush. With 60 files
that flush took 0.2 s, twelve times a build. Ingests now queue behind the memtable, and we flush before
we return. That also prevents the lost ingest of [13](013-install-snapshots-outside-raft.md): with the flush taken out, the
store's and the replica's tests of it both fail.

## Dropping

A drop was a range deletion and a compaction, which read the whole index again. It is now
an excise, which unlinks files. Measured: 0.07-0.13 s and 0.4 CPU-seconds in all.

## What is left

Each shard's ingest still forces two flushes, and they bring on about 200 MB of ordinary
compaction early. Pebble excises one span at a time, so we could not batch them.
[104](104-side-write-buffer.md) replaces the lifting, and needs no flush.

## A drop that freed too little

On two cores, the test that drops a table to make room on a full disk once failed: only 24 MB came back.
An excise unlinks only the files that lie wholly inside the index. One that is shared with other keys keeps its size
until it is compacted, and on a full disk nothing is. The test had passed because every range deletion set off a
flush, and with it compactions; we had removed that as needless. Now, if over a quarter of an index lies in shared files,
they are rewritten at once. The test is unchanged, and `TestDiscardFreesSpaceInFilesThatItShares` fails without the fix.
