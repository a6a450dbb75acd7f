# A holder of locks waited for its waiters' memory

Status: current.
Subject: Overload and memory (bug).

An independent check ran twelve loaders whose upserts of 3,000 rows had one row in common. After 30 s they got 53200, and so did a reader of another table.

A large statement keeps its memory while it waits for a lock. The waiters had all of it, and the holder needed some for its next statement. Large messages and long rows of a `COPY` had the same flaw.

The waiters cannot give the memory up, since their plans and parameters are in use. A reserve for all holders of locks fails too, since the waiters may hold other rows.
So a holder that others wait for may overdraw: one request of any size, or several by a quarter of the quota together.
`IsAwaited` knew only this node's waiters, which misses a wait that leads through another node. So a node now also notes which of its transactions are probed.
It does not know who waits for a table lock or an advisory lock, and takes their holders for awaited.

Cost: such a statement waits up to 100 ms longer than it takes to learn of a waiter. If the one that has overdrawn must itself wait for a lock, the next holder can still get 53200 after 30 s.

Tests: `TestAHolderOfLocksGetsMemoryThatItsWaitersHaveUsedUp`, `TestOnlyAwaitedHoldersOverdrawAndOnlySoFar`.
