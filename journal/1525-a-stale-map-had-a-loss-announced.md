# A stale map had a loss announced

Status: current.

**How it showed.** An independent check gave a drained node a disk from before a split, and `--trust-disk`. It cut the node off, kept its map stale, and split the children in turn.
When the node reached the others again it announced a loss, so that every secondary index needed a `REINDEX`. No row was lost.

**The cause.** Every node said that it had no replica of the children, which was true, since they had been erased. The stale map still had them as live, so [journal 1521](1521-a-parent-fills-its-children-again.md) took them for lost.

**The fix.** After those answers the node reads the map afresh. A child is erased only after the map has its split, so the node now finds that, and asks about the child's own children.

**The test.** `TestATrustedDiskWithAStaleMapGivesUpNothing`.

**The cost.** One more read of etcd for each shard that no node has, and only with `--trust-disk` or during a refill.

**What held.**

- A node may be removed before a refill, or while it leads the copy: `TestShardsAreFilledAgainThoughANodeIsRemoved` passed without a change.
- By reading, [journal 1523](1523-disks-from-before-a-split-under-way.md) rolls back no ordinary split. Rows are sent only after every child has had a leader, a node answers only after it has loaded its replicas, and silence does not count as blank.
- By reading, a deposed leader cannot wrongly say that it is active, since it says so only of an activation that it has applied.
