# Gateways keep receipts, so that a shard which has lost every copy of a write stops

Status: current, but since [865](865-receipts-outlast-a-restart.md) receipts are kept on disk.

**How it showed.** Two replicas of a shard went back to copies of their disks from a second earlier, and the third had missed the write in between. The shard served on without it, and said nothing.

**The cause.** Disk epochs advance every 5 s, so both copies passed for current, and recovery asks only the replicas. Keeping the write is impossible, as no copy is left. But its gateway knew of it.

**The fix.** The reply to a prepare carries a receipt: the term and index of the last committed entry. Each node keeps the latest for each shard, in memory. A starting node asks all the others for theirs,
and its replicas support no candidate whose log is behind. Both nodes that went back started after the write, so both learn of it, and no majority is left for a stale log. The shard stays down, and its replicas log why.
A sound shard is never held up, because any leader's log has every committed entry.

`--trust-disk` on the nodes that say so waives the receipt. Such a replica moves to the receipt's term, so the next leader's log satisfies the nodes that still have it, and nobody has to forget anything.

We considered the commit timestamps that gateways already have. A read lease moves a shard's timestamps up to 1.5 s ahead, which would hide just these writes.

**What remains, and why.** If every node that knew of the write has restarted too, or is silent for that second, nothing that can be asked differs from a sound restart of a shard that never had the write.
Closing that takes a durable write on another node before each answer, which is a larger quorum. A commit whose reply was lost, and whose outcome the gateway learned by asking, has no receipt.

**The test.** `TestAShardThatHasLostEveryCopyOfAWriteStops`.

**The cost.** Format version 3 gains a method, and a few bytes in a prepare's reply. A start makes one call to every node, and waits up to 1 s for silent ones.
Removing the only node that had a write no longer lets its shard go on: that takes `--trust-disk` too.
