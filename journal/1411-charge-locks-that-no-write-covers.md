# Locks that no write covered were not charged

Status: current.

**How it showed.** We measured whether the locks that a statement remembers since [journal 1380](1380-a-false-duplicate-after-a-lost-lock.md) are charged. Those of rows are:
on a node of 256 MB, `FOR UPDATE`, `UPDATE` and upserts of two million rows got 54000 at `REPEATABLE READ` and at `READ COMMITTED`, and the node stayed under 235 MB.
But an upsert locks a key in each arbiter, and is charged nothing for a row that it drops for one of the transaction's own. So its locks had no bound.
And a write was charged the same whether it took one lock, or one for each of many unique indexes and foreign keys.

**The fix.** Before a call for locks, the transaction's charge is raised to the size of all the locks that it has asked for, if its writes and locked reads come to less.
An upsert no longer asks for a key that one of the transaction's rows has, or twice for one key in a batch. Otherwise a load that drops many duplicates would now fail.

**The test.** `TestLocksOnKeysThatAreNotWrittenAreCharged`.

**The cost.** A lock counts 160 bytes and twice its key. A block or an upsert of narrow rows with several unique indexes or foreign keys reaches the node's limit for one transaction sooner, and gets 54000.

**What is not counted.** The charge is at the gateway. A leader's locks are bounded only by the sum of what all gateways allow.
