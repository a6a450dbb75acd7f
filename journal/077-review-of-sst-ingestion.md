# A review of SST ingestion found four ways to lose entries or stop a shard

Status: superseded in part: [104](104-side-write-buffer.md) replaces the first fix, and [224](224-index-files-are-part-of-their-log-entry.md) the second.

Someone who had not written it read the ingest, and what runs beside it, for interleavings
that lose an entry. None of the following had shown in a run. Each test named here
fails without its fix.

## A Raft snapshot without the live writes

**Symptom.** A replica that is sent a snapshot while its leader ingests lacks the index's live
writes for good. Rows that were inserted during the build are missing, and deleted ones come back.
The build's hash is taken at the backfill's timestamp, and would not notice.

**Cause.** `Underlay` excises the index and ingests the record of what it lifted, in one call. We took
that for atomic. It is on disk, but not for a new iterator: Pebble installs the excise first, and
publishes the files' sequence numbers after. In between, the entries are nowhere. With four goroutines
opening iterators, 93 of 100 ingests showed that moment. It takes an index with nothing in the memtable.

**Fix.** A Raft snapshot gets its iterator from `ViewShard`, which waits for any `Underlay`.

A replica that fetched an SST set while its files arrived too ingested it twice. The second ingest briefly hid
the entries, in the same way, from a peer or a verification that had already seen the marker. `fetch` now looks
again under the lock. That race has no test of its own.

**Why tests missed it.** They crashed or held the ingest between our own steps. This moment is inside
one call of Pebble's. A test then copied a shard during it.

[104](104-side-write-buffer.md) has since removed `Underlay`, that wait and that test. The test of the
side-write buffer copies a shard at every step of what replaced them.

## A snapshot that erases the last copy of an SST set

**Symptom.** A shard stops for good, with every replica waiting to fetch an SST set.

**Cause.** An SST set is logged once a majority holds it, but that need not be the majority that has the
log entry. A and B hold the SST set; A and C have the entry; A loses its disk. C leads, and its snapshot
for B, from before the entry, erases B's copy.

**Options.** B could decline such a snapshot, or C could send none until it has applied its log. Both
deadlock when C needs B's acknowledgement to commit the entry that makes it fetch.

**Fix.** Before it sends a snapshot, a leader fetches from the receiver any pinned SST set that it lacks (`Salvage`).

**What was left.** B may ingest after it was asked, and before the snapshot is installed. It then counts
as a holder and is none, until it applies the entry and fetches. If the leader's disk is lost just
then, and C has no copy, the shard stops. It gives no wrong answer. [84](084-decline-a-snapshot-that-erases-an-sst-set.md) closes this.

**Why tests missed it.** None had a replica that held an SST set and was also behind the start of the log.
Now: `TestASnapshotDoesNotEraseAPiece`.

## A deposed leader without the SST set

**Symptom.** A short index, for a reader that reaches a deposed leader.

**Cause.** That leader may serve reads up to its read lease's end, 1.5 s ahead, because its successor commits
only above it. But an SST set is no commit. A successor could finish a small build, and have it readable from a
time below that lease's end. A unique index was safe, because its build's last fence raises the time from which
it is readable. We reasoned this out, and did not reproduce the wrong answer.

**Fix.** `Unpin` returns only once the clock has passed the shard's highest timestamp, which covers the end of
every earlier read lease.

**Why tests missed it.** The build must end within half a second of an election. Now: `TestUnpinOutwaitsEarlierLeases`.

## One stuck replica, and the whole node's log

**Symptom.** A node's Raft log grows until the disk is full.

**Cause.** A broken or blocked replica keeps its unapplied entries. They were moved to the end of the log only
if they came to less than half a segment. More than that held every later segment, for all shards.

**Fix.** They are moved whatever their size, once the log is over its hard bound by four times all
unapplied entries. The factor keeps the log from copying itself, as in [67](067-do-not-copy-entries-kept-for-a-follower.md).

**Why tests missed it.** Their lagging replicas were absent, and so had nothing unapplied. Now:
`TestABlockedReplicaDoesNotHoldTheLog`.
