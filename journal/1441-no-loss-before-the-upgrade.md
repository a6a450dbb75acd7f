# A cluster of format version 2 accepts no loss until it is upgraded

Status: current. It closes a case that [780](780-distrust-indexes-after-an-accepted-loss.md) left open.

**How it showed.** `--trust-disk` gave up a build's entries in a cluster of format version 2, and queries went on reading the index.

**The cause.** That catalog cannot count losses, so the announcement did nothing and reported success.

**The fix.** The announcement fails, and the shard waits. The log says to start every node with this release, or to remove those that are gone. The version rises without any shard, and the loss is then recorded as usual.

**What we rejected.** A node of version 2 ignores the count, and drops it when it publishes a version. Making the indexes invisible would keep queries off them, but not the checks of unique values.

**The test.** `TestAClusterOfTheOldestFormatAcceptsALossOnlyOnceItIsUpgraded`.

**The cost.** The operator of such a cluster must finish the upgrade before the shard returns, and so cannot go back to the old binary. The old binary's own `--trust-disk` behaves as it did.
