# A block that lost its snapshot between two statements was told not to retry

Status: current.
Subject: Transactions, isolation and locks.

**Found by** a reading of the code, in [2534](2534-a-snapshot-lost-with-the-lease.md). If a node was paused for longer than its lease and the retention, an open block's next query, `FETCH` or `COMMIT` got 72000.

**Cause.** Only a lapse during the statement counted, and only for a planned statement's first run.

**Fix.** A lapse counts from the start of the transaction, and for every error that fails or ends a block. The client gets 57P03. An imported snapshot keeps 72000.

**Cost.** One atomic read for each transaction, in place of one for each statement.

Test: `TestABlockThatLosesItsSnapshotBetweenStatementsMayBeRetried`.
