# Temporary files used up a node's descriptors

Status: current.
Subject: Overload and memory (bug).

An independent check gave a node 1,024 descriptors. A user with only `SELECT` kept 1,600 cursors `WITH HOLD`, and the node exited, as the Raft log could not open a segment.
Sixty builds at once on 48 shards did the same to etcd.

Each spool that had spilled had a file of its own, and nothing counted those.

A quota of files was the first idea. But a build needs a spool for each shard, so it would have had to wait while it held some, and one reader could have failed everybody's sorts.
Now the spools of a space share eight files. A node has a fixed number of spaces, so temporary files stay well within the eighth of the descriptors that connections and the store leave.
A spool takes extents of 256 KB in a sparse file. When it closes, holes are punched for them, and others use them again. A file is closed with its last spool.

Cost: beyond eight spools, writers share an inode's lock. On a file system without holes, freed space comes back to the disk only when the file closes.

Tests: `TestManySpoolsTakeFewDescriptors`, `TestSpoolsThatShareAFileKeepTheirBlocksAndFreeTheirSpace`.
