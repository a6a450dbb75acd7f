# Send a Raft snapshot from a Pebble snapshot, with a new iterator each second

Status: current.

## Symptom

A node that sent two Raft snapshots during a load came down to 1 GB of free disk ([148](148-wait-for-a-slow-network.md)).

## Cause

A snapshot was read through one iterator. That keeps every file of the store, of all shards, until it is closed. So compactions could double the store.
In tests a snapshot takes milliseconds.

## Options

| Option | Against |
|---|---|
| Give up when the disk runs short | Under steady writes the replica would never catch up. |
| Pebble's checkpoint, or its file-only snapshot | Both keep whole files, as the iterator did. |
| **A Pebble snapshot, and a new iterator each second** | An excise takes keys from under a snapshot. |

A Pebble snapshot keeps only the keys that are overwritten or deleted meanwhile. The store counts each shard's excises. A `View` that meets one keeps the iterator
that it has, which is right, and costs what it used to. That happens when an index's keys are removed during the send.

Files may now hold a key twice, which SST scans had met only across files. Their property test now opens a view at a random moment.
Another checks that a view never changes, and a third that it lets go of files. We did not repeat the run on the VMs.
