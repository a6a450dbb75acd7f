# A scan with SKIP LOCKED waited for an overdue commit

Status: current.
Subject: Transactions, isolation and locks (bug).

**How it showed, and the cause,** are in [3021](3021-nowait-gives-up-on-an-overdue-commit.md), which left it open.

**The fix.** A scan whose rows are locked with `SKIP LOCKED` says so. The leader leaves out the keys that an overdue commit changes, and waits only for the other commits. That is safe in any index, since such a commit has the key's row locked.
The page bypasses the row cache, and a prefetch does not ask for it, so no other read is given one.

**Rejected by argument.** To read the old versions, and let the lock skip them, goes wrong if the commit ends in between. Its timestamp can be below the snapshot, so a row that was found by its old entry would not be checked again.

**Still open.** `SERIALIZABLE` waits, since it would not notice the commit that it has missed, and so does `FOR KEY SHARE`, which may use the old version. So do a search, and a read of rows by key that comes before their filter.
A read below a join or a sort does not know that its rows will be locked: `TestKnownBugAScanWaitsForACommitInDoubt` now shows the sort. A scan that needs the shard that is down waits for that anyway. [4871](4871-a-read-gives-up-as-its-later-lock-would.md) has since fixed the joins, the sorts and the reads by key.

**Test.** `TestAScanSkipsTheRowsOfACommitInDoubt`.

**The cost.** A scan has one more flag in format 6. Scans with it do not share a reader.
