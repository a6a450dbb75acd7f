# etcd keeps a receipt for each shard's last build

Status: current. It narrows what [780](780-distrust-indexes-after-an-accepted-loss.md) left open. [1560](1560-compare-shards-after-a-start.md) deals with what remains.

**How it showed.** A lone node's shard went back to a copy from just before a build, and its catalog did not. The index stayed in use and found no rows.
After an `ALTER TABLE` that rewrites, the same loss leaves nothing under the table's new primary index, so rows of any age are gone.

**The cause.** A disk's epoch is up to 5 s old, and the receipts of commits are on the nodes' own disks. The catalog said that the build had ended, but no replica looked there.

**The fix.** When a build releases its snapshot, which comes before it is published, each shard's leader stores a receipt in etcd. A replica that restarts after a crash reads it with the voter record,
and supports no candidate whose log is behind it. That cannot stop a sound shard, whose leader must have every committed entry anyway.
The shard stays down and says why. `--trust-disk` on one of its nodes announces the loss, and then deletes the shard's receipt ([1443](1443-one-accepted-loss-released-every-shard.md)), which lets the other replicas go on.

**The tests.** `TestAShardThatHasLostABuildWaitsForTheOperator` and `TestAShardThatHasLostARewriteWaitsForTheOperator`.

**The cost.** One write to etcd for each shard in each round of a build, and one small key for each shard. No message changes. A leader of an earlier release stores no receipt, and its replicas read none.

**What remains.** One shard can lose its part of an ordinary commit while the others keep theirs, if two of its disks go back and every receipt is gone too.
Its replicas cannot tell that from a power cut ([1012](1012-two-old-disks-of-three.md)). Only the data of the other shards shows it, so it would take a `check_index` of every index after each power cut, before any is used. We have not built that.
