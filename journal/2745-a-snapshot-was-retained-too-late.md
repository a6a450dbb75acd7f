# A snapshot was retained too late, and the call said true

Status: current.
Subject: Transactions, isolation and locks (bug).

**How it showed.** While a shard was down, an independent check called `retain_snapshot`, which returned true. Seconds later a read at that snapshot got 72000.

**The cause.** The GC coordinator read the retained snapshots, waited 5 s for that shard's report, and then published its safe point.

**The fix.** It reads them again after the proposal of [2741](2741-an-imported-snapshot-was-collected.md). A call that is below a proposal waits for the outcome, as an import does, and gets 72000 if it came too late.

**The test.** `TestAnImportedSnapshotOutlastsItsKeeper` makes the call while the coordinator is held just before it publishes.

**The cost.** None beyond that of 2741.
