# A failover fails an insert that is older than the retention

Status: current.
Subject: Transactions, isolation and locks (bug).

**How it showed.** It is a cost of [2701](2701-a-commit-confirms-its-free-keys.md), known from a reading of the code. A block inserts, its shard fails over, another deletes some other row, and the retention passes. The commit gets 40001.

**The cause.** The leader cannot tell whose tombstone it may have collected.

**It is still open:** `TestKnownBugAFailoverFailsAnInsertThatIsOlderThanTheRetention`. No fix was tried. The block would have to hold garbage collection back, as in [3020](3020-a-block-looks-in-each-index-that-it-leaves.md).
But an idle block does not learn of its loss. Its node would have to ask the leaders in each retention period, and hold the safe point at their last confirmation.

**A wrong guess.** The test first waited only for the gateway's safe point, and the block committed. It now waits for the leader to collect too.
