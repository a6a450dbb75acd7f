# The holder of a wide row's lock waited for its waiters' memory

Status: current.

**How it showed.** In an independent check of [journal 1410](1410-charge-locked-wide-rows.md), a block held the lock on a row of 3 MB, on a node of 512 MB. Thirty other blocks had read the row and waited for it.
The holder's next `DELETE`, `UPDATE` or `FOR UPDATE` of the row by its key then waited with them, and got 53200 after 30 s. Before that fix it ended at once.

**The cause.** The value that comes with a lock now needs memory for wide rows. Transactions that hold some lock may fill that quota with what they have read, and keep it while they wait.

**The fix.** A single row whose lock has been granted goes first, and such rows may together pass the quota by 8 MB (`tryGrowAfterLock`).

**The test.** `TestTheHolderOfAWideRowDoesNotWaitForItsWaitersMemory`.

**The cost.** Up to 8 MB more for wide rows.

**What is left.** A holder that reads a wide row before it locks it, or without a lock, can still wait for its waiters until it gets 53200, as it could before. So can one that finds the 8 MB in use.
[Journal 1418](1418-a-locks-holder-could-not-read-its-row.md) fixes a part of that.
