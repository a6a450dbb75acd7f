# A statement that lost its snapshot with its node's lease was told not to retry

Status: current.
Subject: Transactions, isolation and locks.

**Who found it.** CI, and an independent check traced it. `TestMachineLostDuringBuild/paused_while_shuffling` failed 7 times in 199 on crowded cores, at `32c6bd69`: a plain read got 72000.

**The cause.** A node's lease is what keeps its open snapshots. If it is paused in a statement for longer than the lease and the retention, the safe point passes that snapshot. On waking it handed on the shard's 72000.
That is the code for a snapshot which the client has chosen too old, so nobody retries it. But another try succeeds.

**What was tried before.** The test was changed to accept 72000 from a node that had lost its lease ([2273](2273-checking-the-steadied-tests.md)). That left the clients with the error, and every other test that pauses a node with a short retention.

**The fix.** If the lease has lapsed during a statement, its 72000 becomes 57P03. An imported snapshot keeps 72000. The tests' traffic again accepts no 72000 at all.

**The option that we left.** The statement could run again by itself. But the node may still have no lease, and another node serves at once.

**The test.** `TestAStatementThatLosesItsSnapshotWithItsLeaseMayBeRetried` pauses the node once the statement has its snapshot, and wakes it when the shard has collected past that.

**What was left.** A pause between two statements: see [3004](3004-a-snapshot-lost-between-statements.md).

**The cost.** One atomic read for each statement.
