# Receipts are kept on a third disk

Status: current. It narrows what [650](650-gateways-witness-what-a-shard-has-committed.md) left open.

**How it showed.** Two replicas went back to disks from a moment before a write that the third had missed. If the gateway had restarted too, as after a power cut, the shard served on without the write.

**The cause.** Receipts were only in memory, and a starting node asked for them only once, when the others might not be up yet.

**The fix.**

- A gateway answers a commit only when its own disk has the entry, or else the receipt, in the file `raft/RECEIPTS`.
- If the gateway has a replica of the shard and suspects another, its disk is one of the two. It then also deposits the receipt with a node that has no replica of the shard, which syncs it likewise.
- When a replica's recovery quorum is complete, its node asks those that were silent at its start once more.
- The answer to a query about an attempt has a receipt too, so a commit whose reply was lost is covered.

**The test.** `TestAReceiptOutlastsAPowerCut`, with the gateway outside the shard and in it.

**The cost.** A commit through a node that has no replica of a shard that it writes waits for one more sync, which concurrent commits share. While a replica is down, one through a node that has waits for a call and a sync.
We did not measure either. A restart after a crash can take 1 s longer if some node is silent. There is one new method, which needs no new format version: an earlier release refuses the call, and nothing depends on its answer. It also ignores the file.

## What remains, and why

**Every disk that was running goes back.** With three nodes, one of them down, etcd's majority, the gateway and the two copies are all on the same two disks. Take one history in which both lose power just after
those are copied, and another in which they first acknowledge a write, and then return on the copies. All three disks and all messages are the same. The shard must serve in the first, so it serves in the second.
Only refusing writes while one node of three is down would help, and surviving that is what the replicas are for. `TestKnownBugTwoOldDisksLoseAWriteThatNoNodeRemembers` is this case.

**The node with the receipt is still down when the shard recovers.** The replicas then see just what they would see if it had none. To wait for it would stop every shard after a power cut until the last node is back.

**The third disk fails in the same moment.** A commit does not wait more than 1 s for a receipt, nor at all on a disk that is known to be slow. A gateway that is one of the two deposits nothing until it suspects the third, so not
in the first 300 ms, nor while that node answers but lags. To close these, every commit would have to wait for three disks without limit, so that one hung or paused node would stop writes.
A receipt in etcd would do the same whenever etcd elects a leader, and on up to four nodes its majority can be the same two disks.
