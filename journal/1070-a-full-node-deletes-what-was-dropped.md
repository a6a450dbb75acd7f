# A full node deletes what was dropped, ahead of its log

Status: current.

## How it showed

One node of three had a 160 MB disk. Inserts filled it to the last byte, and the others went on. After `DROP TABLE` the node stayed down, or without a member of etcd led nothing, for the two minutes that the test waits.
A second case was found by reading: if a crash left a snapshot's or a sort's files on a full disk, the node waited for space before it got as far as deleting them.

## The cause

The removal of an index is a log entry, behind all the entries that do not fit. A node with under 10 MB free does not even start.

## The fix

[`node/space.go`](../internal/node/space.go). Once a second, a full node asks other nodes over HTTP which of the indexes in its files have been removed. They ask the replicas of each shard.
It deletes those on which all answers agree. A removal that any replica has applied is committed, so this replica applies it too before it next serves a statement. Its replicated state is not touched.

- A node that has no space to start lists its files read-only, and opens its store only if there is something to delete. A 4 MB file, `spare`, is given up to make that possible.
- A running store whose flush waits for space cannot delete. After 5 s the node restarts, and takes the first path.
- A node that has no space to start first deletes its temporary files.

Catching up replays the dropped table's entries, and may fill the disk again, so the node can need several rounds. Our first version took `spare` again only a second after the start, and the test then found it stuck in the second round.

We did not have a full follower refuse entries earlier. It cannot tell whether the majority needs it, and a `DROP` must commit when all disks are full.

The tests are `TestDropFreesSpaceOnAFullNodeThatHasFallenBehind` and `TestANodeStartsOnADiskThatItsTemporaryFilesFill`. Both need to mount a tmpfs.

## The cost

4 MB of each disk, and a restart of a node that was stuck. `/dropped` is a new path between nodes, so one of the nodes that are asked must have been upgraded.
The store is opened without the check for a damaged end of its manifest, which needs the shard map. The start that follows still notices a store that is behind its log.
