# A row was reported as its own duplicate after a lost lock

Status: [journal 1390](1390-a-false-error-after-a-lost-lock.md) completes the fix.

**How it showed.** In an independent check under network cuts, `UPDATE rovers SET id = -id` got 23505 on a table of one row. `ee25312` does the same.

**The cause.** The statement locked the row and lost the lock. Another moved the row to the key that the statement then asked for. A statement that succeeds has its locks confirmed, at its end or by its commit. One that failed did not.

**The fix.** Before a statement reports 23505 or 23503, it takes its locks again if it has met a change from after its snapshot. If one of those rows has changed it gets 40001.
That left the first reproduction failing in autocommit, where the commit finds the duplicate. It now reads the versions of the rows that it replaces before it reports one, and the statement starts again if any has changed.

**The tests.** `TestAStatementThatLostALockReportsNoFalseDuplicate` and `TestAnAutocommitStatementThatLostALockReportsNoFalseDuplicate`.

**The cost.** One or two more rounds of requests for such a failure. A statement remembers its locks at every isolation level, and no longer only at `READ COMMITTED`.

**The fix is incomplete.** An independent check found no regression, but still got a false 23505 when an earlier statement had taken the lost lock. It also got a false 23503, even from a single statement, since the checks of foreign keys do not note that they have passed the snapshot.
The statement writes nothing, and its transaction could not have committed that row. Left to try: on either error, compare the versions of all the rows that the transaction has written or locked. That would replace both parts of the fix, but needs a bound for a block that catches many such errors with savepoints.

**Also seen, and open.** A transaction got 40001 for a lost lock on a row that nobody else wanted, which breaks the letter of E5 (`TestKnownBugFailoversFailATransactionThatHasNoRival`).
Locks are not in the log, so a new leader cannot always tell that nobody has had one. No fix was tried.
