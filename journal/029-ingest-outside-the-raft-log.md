# Ingest a backfill's SST files outside the Raft log

Status: current, but [224](224-index-files-are-part-of-their-log-entry.md) replaces when a replica fetches missing files, [42](042-ingest-into-the-last-level.md) and [104](104-side-write-buffer.md) replace the flushes, and SST sets have no numbers since [240](240-remove-mechanisms-that-gain-nothing.md).

## The problem

The plan was that a small Raft entry names a file, and each replica ingests the file
when it applies that entry. Two things are wrong with that.

1. An ingest waits for a memtable flush. In the apply loop, every write to the shard
   waits with it, and the traffic is supposed not to notice.
2. The file must be kept until the applied index has been flushed past the entry, and
   replayed after a crash. That is a second kind of log, with its own clean-up.

## The observation

Every backfilled entry is stamped with the backfill's snapshot timestamp S. Every
logged write that can disagree with it is later than S. The build's pin on S stops
garbage collection from removing later tombstones. While it lasts, the result is the
same whenever the entries arrive. They commute with the log, so they need no position
in it.

## What we do

Each replica ingests on its own, while its pin is open, together with a marker key.
The marker is in the shard's span, so a snapshot carries it along with the entries, and
Pebble's ingest makes both durable at once. The file can be deleted straight away.

A shard's files for one build are its SST set. The log records only "SST set n is
ingested", once a majority has it. A replica that applies that entry without the
marker copies the entries stamped S from a peer before it goes on. It never skips the
entry, and it needs no whole snapshot of the shard.

A peer may have collected some of those entries by then. That is harmless: it
collected them only under later versions, which the fetching replica's log will bring
before it can serve anything.

## What is left

Pebble still holds up all writes on the node while an ingest flushes the memtable that
it overlaps, and live writes to the new index always make it overlap. We flush twice
beforehand, which blocks nobody, so that the ingest's own flush is tiny.
Entry 42 replaces that.
