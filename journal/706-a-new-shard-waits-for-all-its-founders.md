# A new shard waits for all its founders

Status: current.

**How it showed.** In seed 920216 of the simulation, a shard never served again. One node had come back with an old disk, just after a split.

**The cause.** A founder of the new shard answered its peers' recovery requests before it had created its own replica. They elected a leader, and the split switched, while that founder
still waited for a snapshot. It was killed just then. So the shard had two copies, and the old disk left one. Two replicas that have lost data rightly wait for each other, so nothing was lost, but nothing was served.

**The fix.** A founder answers no recovery request until it has stored the shard's initial state. A new shard therefore has no leader until all three have it.

**Test.** `TestSplits/a_new_shard_waits_for_all_its_founders`.

**The cost.** A split may take a tick longer. If a founder's disk hangs for 30 s, the split is rolled back, where it used to go on with two copies.

**What is left.** By an independent reading, a founder answers before the reset of its log is synced. A stalled sync, a power cut there and an old disk elsewhere could together still stop the new shard. [862](862-a-founder-answers-once-its-log-is-synced.md) closes that.
