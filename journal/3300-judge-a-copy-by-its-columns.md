# A copy from before any lock lost a write

Status: superseded by [4150](4150-a-block-keeps-writers-out-of-what-it-discards.md).
Subject: Migrations and DDL in blocks (bug).

**How it showed.** In an independent check ([3111](3111-an-earlier-lock-hid-a-missed-write.md)) a block copied a table, another client inserted, and the block dropped the table's child and then the table. The row was lost, where the last release gave 40001.

**The cause.** Only a statement that both locked and discarded a table looked for a write since the block's read. Nor did it look if the block's job had filled a new column, since every row is then newer than the read.

**The fix.** The block notes which columns it has read without a lock, and which under one. A statement that discards a column of the first kind makes the check, whichever statement took the lock.
A read under the lock takes the earlier one's place once a write has come with it or after it. If the block had also written before the lock, it may have stored the earlier read, and the later must then be of all rows.
`ROLLBACK TO` takes back such a copy, and what was read under a lock that it releases counts as read without one. At `REPEATABLE READ` a lock that is younger than the snapshot protects no read.
After a fill, the check compares a hash of the old columns at the two times.

**Wrong guesses.** The first lead was to judge by the table's last read that fed a write. But `INSERT INTO audit SELECT count(*)` before the drop would then hide a stale copy, so it goes by column.
The first form took `UPDATE t SET w = 0` and a plain `DELETE` for copies, since their scans read every column. They now tell which ones they use.

**The cost.** Two scans under the lock, once for each table, and only in a block that has read a discarded column before its lock. A block that copies, locks, and catches up with a filtered copy gets 40001 on a table that was written in between, as in the last release. So does a swap that keeps the old table. Each scan in a block notes its columns.

**What stays, as in PostgreSQL.** A client that holds the copy and first writes after the discard is not checked, and no more is one that had stored nothing before the lock and reads some rows of those columns again. Any read of a whole column under the lock, such as its sum, passes for a copy if a write follows. [3305](3305-an-old-copy-was-not-checked.md) and [3306](3306-a-look-passed-for-a-copy.md) have what a later check found.

**The tests.** `TestAWriteComesAfterABlockThatWouldDiscardIt`. Four cases of `TestAWriteComesBeforeABlockOrAfterIt` accepted PostgreSQL's outcome, and forbade 40001. In two the write was lost, and in two it stayed only in the renamed table. Each now allows only 40001, with the write in its table.
