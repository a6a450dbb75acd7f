# Holding the safe point for an old insert costs too much

Status: current.
Subject: Migrations and DDL in blocks (bug).

A failover can fail a block that only inserts and is older than the retention ([3022](3022-a-failover-fails-an-old-insert.md)). It is still open: `TestKnownBugAFailoverFailsAnInsertThatIsOlderThanTheRetention`.

**Tried.** Every block held garbage collection back from its first write, with the pin of [3020](3020-a-block-looks-in-each-index-that-it-leaves.md). The test's block then committed. But with a retention of one second, a snapshot could still be imported 13 s later: one idle writer stopped the whole cluster's collection. We withdrew it.

**Weighed by argument.** The node could ask the leaders in each retention period, and hold the safe point only at their last confirmation. That frees the collection until a lock is lost, and stops it from then on, for as long as the client idles.
So each failover could slow every queue, to spare one block a retry. `TestEachKindOfLockHoldsOrFailsItsTransaction` also waits for the safe point to pass blocks that have lost their locks.
A replica could remember a digest of each freed key. That would pass the test, but any bounded record overflows on the busy tables where the bug matters.

**What would work.** The node must search for rivals and take the locks again on behalf of an idle block, and then let the safe point go. That needs the block's rows, which only its session may touch. We did not build it.
