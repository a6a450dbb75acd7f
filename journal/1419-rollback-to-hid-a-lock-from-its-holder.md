# ROLLBACK TO hid a wide row's lock from its holder

Status: current.

**How it showed.** In an independent check of [journal 1418](1418-a-locks-holder-could-not-read-its-row.md), a block locked a row of 4 MB after a savepoint, and rolled back to it.
Fourteen others read the row and waited for the lock. The holder's `SELECT` of the row by its key got 53200 after 30 s.

**The cause.** `ROLLBACK TO` keeps locks, but forgot the locked reads, by which `getSome` knows a holder.

**The fix.** The buffer keeps them aside (`undoneReads`), for that purpose alone. The commit still does not check them.

**The test.** `TestTheHolderOfAWideRowReadsItAfterRollbackTo`.

**The cost.** 40 bytes for each undone read, whose charge was kept already, and a longer search when a read by key finds no memory.
