# Backfill while the index is absent, and catch up from the GC queue

Status: current.

## The problem

F1 backfills in the write-only state. For the whole build, every write that touches the index has one more participant, and an update of an
indexed column cannot be pushed down to its row's shard. On 26 machines p99 was as high after a build as during it, which says that this upkeep is
a large part of what a build does to the traffic. It also makes a paused, cancelled or mistaken build as costly as a useful one.

## Options

| | |
|---|---|
| A side log that the gateway writes: the entries go into the row's own Raft entry | Every write derives entries and logs them, a pushed-down update is still impossible, and every node must know of the index before the snapshot is taken. |
| Scan the table again for versions above the snapshot | No new write at all, but it costs a second scan of the table for each pass. Pebble could skip old blocks by a property, but a Zipf tail of updates touches most blocks. |
| Compare two snapshots | Wrong: a write-only update that leaves its entry alone relies on an entry that the comparison never makes. |
| **Read the GC queue, and look up the versions that it names** | Chosen. |

Only the last was built. The queue already lists each overwritten or deleted key with its commit's timestamp, and the pin already keeps both it and the
versions. It lacked only inserts. So updates and deletes pay nothing, and an insert pays one small local record while some index is pinned. Nothing is added to
a message or a Raft entry. Since no gateway takes part, the snapshot does not wait for any lease, and a build can begin while a node is unreachable.

The replayed writes go through the Raft logs, in one entry from each node to each shard for a pass. They are a few thousandths of the backfill's volume, and would overlap it, so SST files would gain nothing.

## What the models found

`TestCatchUpCompletesTheIndexInEveryInterleaving` keeps every version with its timestamp, with garbage collection, prepared writes, owner crashes and a deposed owner's late
replays (370,000 states). `TestValidationKeepsItsPromisesAfterACatchUp` adds duplicates, a row that can have no entry, and the gate (680,000). Each guard is shown to be needed.

One guard is new. Delete-only used to remove a row's entry even if the write left it as it was. The catch-up replays nothing for such a write, so the entry would be lost.
Now every state does a subset of what write-only does, which is also why a replay may cover writes that did maintain the index.

With a catch-up, delete-only is no longer needed for safety on the way up: a removal that a node misses is replayed. It stays, because it costs one version (10-20 ms, measured),
jobs of format version 2 need it, and the states then mean the same in every job.

## Measured

Four eight-core VMs, 20 million rows, 22,000 requests a second, three runs of each in turn ([raw](../bench/results/side-log-4-vms.txt)). The hosts were busy, and p99 *before* ranged from 14 to 44 ms.

| | Write-only backfill | Side log |
|---|---|---|
| Messages a request, before → during | 2.90 → 3.04, 2.79 → 3.13, 2.80 → 3.23 | 2.90 → 2.83, 2.71 → 2.83, 2.82 → 2.80 |
| p99 of writes, before → during, ms | 18 → 63, 31 → 30, 44 → 30 | 14 → 18, 26 → 20, 16 → 36 |
| Build, s | 16.1, 8.5, 9.0 | 13.7, 7.6, 12.8 |
| Of that, catch-up, s | | 0.85, 0.47, 0.80 |
| Time for which writes maintain an index that is not readable, s | the whole build | about 0.2 |

The messages are gone. Latency and build time are within the noise at this size. The catch-up adds 6% to a build.

On 26 VMs it added 15%: three passes took 2.4, 0.4 and 0.3 s of a 21 s build ([raw](../bench/results/same-mix-26-vms.txt)), and messages a request rose from 3.65 to 3.75, against 4.15 once writes maintained the index.
A profile put a change at 8 µs of CPU, so a node's work was about 0.15 s. But a pass read one shard at a time, at a pace that the backfill had just cut. Now it reads on half of the cores, yields as a client's scan does,
and is made before write-only only if the job is over 30 s behind.

The checker passed all 33 seeds that ran to their end, with about 3,000 index changes ([raw](../bench/results/torture-side-log.txt)). A cluster of the version 2 binary was upgraded node by node, under writes and with
two builds paused in the write-only state. Both finished, and equalled their table (no raw results).

## The side-write buffer is gone

It kept live writes out of an index's span until the ingest ([104](104-side-write-buffer.md)), and now there are none. A replica converts the records that a node of version 2 has left.

A wrong guess: that newer nodes could simply stop marking side writes. An old replica would then hold an old node's entry in its buffer, store a new node's tombstone directly, collect that, and
drain the entry back to life. So gateways mark them until the cluster has reached version 3. For the same reason a new replica never collects a marked tombstone, which it may pass to an old one in a Raft snapshot.

## What it costs

A row that can have no entry, written during the backfill, fails the build only at the catch-up, and no longer at once.
The verification covers the backfill, and not the catch-up, which it trusts as it trusts ordinary writes.
