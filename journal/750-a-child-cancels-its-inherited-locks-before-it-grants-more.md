# A new shard cancels the log's copy of its inherited locks before it grants more

Status: current.

**How it showed.** By reading, and then in a test. A transaction held a row lock through a split, and took another on the new shard just after its activation. Had the leader failed before its next renewal, about 100 ms later,
the successor would have started from the locks in the activation's entry. It would have told the transaction that it still had all its locks, although a rival could have had the second one.

**The cause.** Locks that are in the log are complete only until the next grant. A leadership transfer therefore ends the read lease, so that a renewal, which cancels them, comes before any grant. An activation did not.

**The fix.** Both call `endLease`.

**Test.** `TestAChildGrantsNoLockWhileASuccessorWouldStartFromTheInheritedOnes`.

**The cost.** The first requests to a new shard wait for one round of replication, and for up to 100 ms more if a renewal was under way at the activation.
