# Keep a parent until its children serve

Status: current.

**How it showed.** All disks of a shard went back to copies from before its split, and etcd did not. The nodes erased the last copies of its rows as they started ([journal 1446](1446-disks-from-before-a-split.md)).
Disks from the middle of the split lost them too. Their children even elect leaders, so a leader alone proves nothing.

**The cause.** A node erased a parent on the map's word. That says what the disks once had.

**The fix.** A parent that is gone only stops. It keeps its data, and the entries of its log that are not applied. Twice a second its node asks the nodes of every live shard in the parent's range,
and erases the parent once each has a leader that is active ([`split/parents.go`](../internal/jobs/split/parents.go)). A leader has committed an entry in its term, so a majority has its data.
The rule needs no child on the node itself, and holds over any number of splits. Every 10 s the node logs which shards it waits for.

**The tests.** `TestNodesKeepTheLastCopiesOfAShardFromBeforeItsSplit`, `TestNodesKeepTheLastCopiesOfAShardFromTheMiddleOfItsSplit` and `TestANodeThatHasMissedTwoSplitsErasesTheFirstParent`.

**The cost.** The space is freed half a second later, and not while a child is down. There is a new call, `split.condition`. A node of an earlier release refuses it,
so during a rolling upgrade a parent stays until its children's leaders are upgraded. Such a node still erases its own copy at once.
