# Ingesting beside the log

## The problem

The plan was that a small Raft entry names a file, and each replica ingests the file
when it applies that entry. Two things are wrong with that.

1. An ingest waits for a memtable flush. In the apply loop, every write to the shard
   waits with it, and the traffic is supposed not to notice.
2. The file must be kept until the applied index has been flushed past the entry, and
   replayed after a crash. That is a second kind of log, with its own clean-up.

## The observation

Every backfilled entry is stamped with the snapshot S. Every logged write that can
disagree with it is later than S. While the pin keeps tombstones, the result is the
same whenever the entries arrive. They commute with the log, so they need no place
in it.

## What we do

Each replica ingests on its own, while its pin is open, together with a marker key.
The marker is in the shard's span, so a snapshot carries it along with the entries, and
Pebble's ingest makes both durable at once. The file can be deleted straight away.

The log records only "piece n is in", once a majority has it. A replica that applies
that without the marker copies the entries stamped S from a peer before it goes on.
It never skips the entry, and it needs no whole snapshot of the shard.

A peer may have collected some of those entries by then. That is harmless: it
collected them only under later versions, which the fetching replica's log will bring
before it can serve anything.

## What is left

Pebble still holds up all writes on the node while an ingest flushes the memtable that
it overlaps, and live writes to the new index always make it overlap. We flush twice
beforehand, which blocks nobody, so that the ingest's own flush is tiny.
Entry 42 replaces that.
