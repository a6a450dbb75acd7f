# Write the end of each log again at a start, and stop at any failed sync

Status: current.
Subject: Recovery from old, empty, full and corrupt disks.

## The problem

The Raft log already stopped the node at a failed sync, because a second try can report a false success. But a restart *is* a second try.
Linux keeps the failed pages in its cache, marked clean. Replay read them, synced the file, and appended after a frame that was not on the disk.
An independent check put the log on ext4 over a sparse file in a full tmpfs. After the next mount the log was corrupt, and 0 of 202 rows were left, on one node and on three that shared the disk.

The store had the opposite fault. Pebble retries a failed flush for ever, so the node kept leading, answered 40003, and counted as healthy.

## The options

| | |
|---|---|
| Drop the cache with `posix_fadvise`, or read with `O_DIRECT` | The first is only advice, and the second is not on every file system. |
| Leave a mark at a failure, and distrust the log after it | The mark needs the disk that has just failed, and a kill can come first. |
| Copy the last file, and rename | Sound anywhere, but it needs a segment's space on a disk that is probably full. |
| **Write the bytes that were read back in place, and sync** | What the node goes by is then on the disk, whether it came from there or not. A torn write of the same bytes harms nothing. Chosen. |

## Every file that is trusted after a restart

| File | What makes it safe |
|---|---|
| The Raft log, with the disk epochs | Its last frame is written again. No frame is begun before the last is durable. |
| etcd's log | Its last file is written again: 4 MB as a rule. We cannot see where etcd last synced. |
| The store's manifest | Its last record is written again. |
| Receipts | All are written again. |
| The log's mark | The first frame that needs it writes it whole. |
| Tables, SST sets, snapshots, etcd's checkpoints, the identity | They get their names, or enter the manifest, only after a good sync. |
| etcd's database | Each start replaces it from a checkpoint. |

We guessed that Pebble begins a new manifest when it opens, and so needs nothing. Version 2.1 does so only at the next edit, and deletes the files that the cached record replaces before that.
The identity was synced through a second descriptor, which need not hear of the failure. It now uses the one that wrote it.

The log, the store and the receipts go through one wrapper that ends the process at a failed sync, with no clean stop, which would need the disk. It is below Pebble, since a failed open of the store counts as corruption,
and three nodes on one failing disk would all have dropped their stores.

## The tests

`disk.fail-sync/KIND` fails a sync as Linux does, and lists the unsaved stretches beside the file, so that the fault outlasts the process. Its first version kept that list for each descriptor, and so reported a loss that the fix had prevented.
In the simulation, half of the kills that leave the power on mark all unsynced sectors clean, and the next power cut takes them.
With `disk.trust-cache`, which skips the rewrite, one seed of seven with kills (19) corrupted two logs of three and never wrote again. It passes with the rewrite.

| Without the fix | |
|---|---|
| The Raft log, by the switch and on a real loop device | "the frame at 967 is bad, and is not the last", and the node does not start |
| The manifest, and the receipts | Part of the file is only in the cache |
| A table | The node runs on |
| etcd's log, on a real loop device | **Passes.** The sync failed, but only 2 KB of the 50 KB entry could be read back afterwards, so etcd saw a torn write. We did not find out why. |

So for etcd's log the rewrite rests on the reasoning, and the real test shows only that it does no harm.

## The cost

At each start, one frame, one record and two passes over etcd's last file. Nothing while the node runs.
