# A rename frees a name as a drop does

Status: current.

**How it showed.** A `REPEATABLE READ` transaction read a table. Another client copied it, dropped it and gave the copy its name. The transaction then found the table empty, where SQL.md promises 40001.

**The cause.** Only a drop recorded when a name became free, and only a new table looked that up.

**The fix.** A rename does both.

**Test.** `TestAnOldSnapshotFindsNoOtherTableUnderARenamedOnesName`.

**The cost.** A snapshot from before a table was renamed and renamed back gets 40001 too. Renames count among the 1,024 names that the catalog remembers.
