# A drop stopped every full node

Status: current.
Subject: Recovery from old, empty, full and corrupt disks (bug).

**How it showed.** An independent check had another program take the last byte of all three disks, deleted some rows, and dropped a large table. Every node restarted itself to apply the drop, and none came back. A lone node stayed up, but never freed the space. 32c6bd69 does the same.

**The cause.** A store that must flush cannot delete without space, so the node restarts and deletes before it opens its log ([1070](1070-a-full-node-deletes-what-was-dropped.md)). The new process asked its peers what was dropped, and only a ready peer answers. What the old process knew was in its memory.

**The fix.** A full node also asks its own replicas, and writes the dropped parts, with a checksum, into the space that its `spare` file already has. A start deletes those too. Each such removal is committed, so the note never goes wrong by age.
The node restarts only if it has written the note, and if the parts are large enough to let it start again. Before, the drop of a small table could end a node that still served reads.

**Wrong guesses.** Our first version wrote the note just before the restart. But etcd can fail for space first, and restart the node by itself. It also looked only once, after 5 s, whether the disk had nothing left.

**What is left.** The removal must get into the log. If the log or etcd needs space first, the cluster waits for the operator. The shards could go by the catalog alone, but a drop can be undone for a retention, and a node that has no space cannot learn whether that has passed.

**Tests.** `TestDropFreesSpaceWhenAllNodesStartWithNothingLeft` and `TestALoneNodeRestartsToApplyADrop`.
