# A node that starts has its shards compared with their partners

Status: current. It narrows what [1440](1440-a-receipt-for-each-build.md) left open.

**How it showed.** Two disks of a shard went back to before a commit, the third had missed it, and no receipt was left. Other shards had kept their parts. An index stayed in use, and differed from its table.

**The cause.** The shard's replicas cannot tell that from a power cut ([1012](1012-two-old-disks-of-three.md)). The other participants can, but nobody asked them.

**The fix.** As it applies a commit, a replica stores the attempt's ID under each of the next four participants, its *partners*. Only the last for each partner is kept, or up to 16 if they were concurrent.
A node that starts asks every shard for what it shares with the node's own, and asks the partner for its result, by the code that the recovery of a commit uses. A sound shard never calls a committed attempt aborted, so a power cut raises no alarm.
If one does, the node announces a loss as `--trust-disk` would ([780](780-distrust-indexes-after-an-accepted-loss.md)): every secondary index is suspect until it is rebuilt, and foreign keys become `NOT VALID`.

Until then the node *holds* its shards: as their leader it serves no read or write, and keeps the cluster from forgetting outcomes. It waits only 1 s in each round for a shard that has no leader, or 5 s if that had one a moment ago, and asks that one again in the background.
When such a shard returns, it is held itself. So of two shards, the later one sees the other.

**What we rejected.** The outcome could carry the other participants' receipts, so that the shard would stay down. That takes a format version, and misses a partner that returns after the shard has gone on, since a term and an index can be used again.

**The tests.** `TestNoIndexStaysInUseAfterALossThatNoReplicaNotices`, `TestALossIsNoticedWhenThePartnersReturnLater` and `TestAPowerCutInTheMiddleOfCommitsLeavesTheIndexesInUse`.

**The cost.** Each applied batch writes one small record for each partner in it. We did not measure that. Each start makes up to two calls to every shard, and a node that leads at once serves two rounds later: milliseconds, or some seconds if another shard is down.
Several nodes may announce one loss, and a start within about 35 s of it announces it again. There is one new method and one new kind of record, and no new format version: an earlier release refuses the first, which holds nothing up, and ignores the second.

**What remains.**

- The lost part stays lost, and the rest of its commit stays visible. The log names the shards.
- Only a node that has restarted holds its shards. One that was merely cut off or paused can lead and serve until the others have announced the loss, and so can one that cannot reach the partner.
  We know that by reading. To close it, every new leader would have to call every shard before it serves.
- A statement that began before the announcement can still read the index. `TestKnownBugAnIndexIsReadUntilALossIsAnnounced` shows that in most runs: one `check_index` finds the difference, and the next, a millisecond later, gets XX002.
  We tried to hold the shards 12 s longer, so that waiting statements would give up. `check_index` still found the difference, and an ordinary query was right in five runs, with or without that. So we took it out.
- There is no evidence of a commit whose outcome no partner had logged when it was asked, or whose partners ran an earlier release or have since been split.
