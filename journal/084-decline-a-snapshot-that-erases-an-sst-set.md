# A replica declines a snapshot that would erase its SST set

Status: superseded by [224](224-index-files-are-part-of-their-log-entry.md).

[77](077-review-of-sst-ingestion.md) left this open, from reading alone.

**Symptom.** A shard stops for good. Every replica waits to fetch an SST set that none has.

**Cause.** The leader A asks B for its SST sets, finds none, and sends a snapshot. B ingests, and is counted as a holder.
The snapshot then erases its copy. A logs the SST set, and loses its disk before B or C has fetched it.
Asking first only made the window smaller: the sender cannot know what B holds at the moment of the install.

**Reproduced.** `TestAShardOutlivesASnapshotThatCrossesAnIngest` holds B just before the install, and the followers just
before the entry. On the old code the shard served nothing for the minute that the test waits. Now the test takes 2 s.

## Options

| | |
|---|---|
| The job builds the SST set again | The job may have moved on. Other shards have lost their pins by then, or the job was cancelled, and the stopped shard cannot log that. |
| A replica gives up, and goes on without the SST set | The index may already be readable. It needs a state for a short index, and a repair. |
| The receiver carries its SST set across the install | The SST set overlaps the snapshot's files, so that is two ingests, with a crash in between. |
| **The receiver declines** | Chosen. |

Only the last was built. 77 had ruled it out as a deadlock, but `Salvage` removes that: the leader copies the SST set, and its next snapshot has it.

**Fix.** The offer of a snapshot names its *gaps*: the markers of pinned SST sets that the snapshot lacks. They are read from the same view as the
snapshot. The receiver looks for them after it has closed its state machine, when nothing more can be ingested. If it has one, it starts Raft
again on its old state. So a member loses an SST set only with its disk.

**What is left.** An SST set is as safe as the two replicas that were counted. If one of them loses its disk or leaves the group between its
ingest and the log entry, and the other loses its disk before anybody has fetched, the shard still stops. That takes two of three replicas within
one load.

**Why tests missed it.** The test in 77 ingested before the snapshot was begun.

[224](224-index-files-are-part-of-their-log-entry.md) has since closed what was left, and replaced this fix.
