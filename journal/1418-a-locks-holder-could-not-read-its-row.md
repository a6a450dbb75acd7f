# The holder of a wide row's lock could not read the row

Status: current.

**How it showed.** [Journal 1416](1416-a-locks-holder-waited-for-its-waiters.md) left it open. A block held the lock on a row of 4 MB, and fourteen others had read the row and waited for it.
The holder's `SELECT` of that row got 53200 after 30 s.

**The cause.** The waiters held all the memory for wide rows. Only a value that came with a lock could pass the quota.

**The fix.** So may a single row that is read by its key, if the transaction has read it under a lock (`getSome`). A waiter does not have the lock, and so cannot take those 8 MB for the row that it waits for.

**The test.** `TestTheHolderOfAWideRowReadsItBesideItsWaiters`.

**The cost.** A read by key that finds no memory first searches the transaction's locked reads.

**What is left.** A holder that scans wide rows, or reads one that it has not locked, still waits (`TestKnownBugALocksHolderThatScansWideRowsWaitsForItsWaiters`).
Its read looks just like a waiter's, so the waiters would use up any reserve for it. A full fix would have them drop their rows before they wait, and was not tried.
