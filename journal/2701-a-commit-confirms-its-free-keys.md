# A block kept a key that a rival had meanwhile

Status: current.
Subject: Transactions, isolation and locks (bug).

**How it showed.** [2571](2571-a-key-that-served-as-a-lock.md) left it open. A block inserts a key and loses the lock. A rival inserts and deletes that key, and both commit.
Our guard and an independent check then showed the same after a rewrite, with no fault. The guard also showed it with a rival of two lone statements, which take no lock.

**The cause.** The commit asked only whether the key was still free.

**The fix.** Whoever has had a key now leaves a tombstone: that of its row or entry, or a *given-up mark* if no row was ever stored. A leader that lacks the block's locks looks for one under each key that the block takes.
So does the leader of an index that a rewrite has made since. If the tombstones may have been collected, it refuses, unless its replica has seen nothing given up in that index since. So a long load still outlasts a failover.
At first only leaders kept that record, and such a load failed.
A block that has lost such a lock cannot follow a rewrite, since the traces stay in the old index.

**A mistake of ours.** The guard failed in four runs of nine. We first blamed a rival that kept its value, which was a gap too. But the check of a given-up unique value latched only its own hash, and so did not wait for a deletion that was yet to be stored.
The independent check's script then showed the same for the mark of a commit on several shards: `TestABlockFindsTheMarkOfARivalThatHasJustCommitted`.

**Two regressions** were found by a check of the fix. Every key of a rebuilt index was in doubt, so a block failed for taking a value that another had freed before. The gateway now lists the keys that it took before it knew of the index: `TestABlockMayTakeAValueThatWasFreedAfterItsIndexChanged`.
And a replica's record had 64 slots, so deletions in other tables failed a load. It is now exact: `TestADeletionInAnotherIndexPutsNoLoadInDoubt`.

**Still open.** That record does not outlast a restart ([3022](3022-a-failover-fails-an-old-insert.md)). A rival's trace was also missed after a second rebuild, or if the block truncated the rewritten table, until [3020](3020-a-block-looks-in-each-index-that-it-leaves.md).

**Rejected.** A leader's history of grants overflows in a load, and lacks lone inserts. A tombstone in the index itself would fail serializable readers, and reach the feed and the builds.
A mark that begins with its hash, as the others do, cannot be found by a leader. So a split copies these to every child.

**Tests.** `TestABlockCannotKeepAKeyThatARivalHadMeanwhile`. `TestEachKindOfLockHoldsOrFailsItsTransaction` holds seventeen kinds of lock across a failover, a split, a `REINDEX`, a replaced index and a rewrite.

**The cost.** A block that gives a key up writes a mark. One that has inserted can get 40001 without a rival, if it commits more than the retention after a rewrite, or has lost its locks and is older than the retention, and others delete from its table or the new leader has restarted. `PrepareRequest` has two more fields in format 6.
