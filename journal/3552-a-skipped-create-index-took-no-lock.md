# A block whose CREATE INDEX was skipped kept no writer out

Status: current.
Subject: Migrations and DDL in blocks (bug).

**How it showed.** Seed 1799536600372 of the simulation failed on the code of [3550](3550-a-commit-ends-by-its-nodes-clock-too.md). A block ran `DROP INDEX IF EXISTS i; CREATE INDEX IF NOT EXISTS i ON t (n)`,
and then read the table twice. The second read had 19 more rows. In PostgreSQL, `CREATE INDEX` keeps writers out even if it is skipped.
A block that goes on to move or copy the rows could lose a write.

**Wrong guesses.** We first thought that a skipped statement makes no lock due. It does: `ddl.Locks` goes by the statement, and not by its effect.
The second guess was a stale snapshot on a node that had been paused. But that fault does not stop a clock.

**The cause.** The block's first query failed to get the lock, and the error was dropped.

1. A query confirms the time beside its read, unless its transaction has DDL. A skipped `CREATE INDEX` leaves none.
2. `lockForPlan` forgot the snapshot, marked the block as mixed, and asked for the due locks. That failed.
3. The forgotten snapshot counted as stale, so `unconfirmed` dropped the outcome and ran the query again.
4. The block was mixed by then, so neither that run nor a later query asked for the locks.

A debugger on the seed's own binary showed it: just before the incident, one session fails in `takeLocks`, with a lock timeout, and then runs its query again.
It needs no fault. On three nodes, an open writer and a `lock_timeout` show it. One node does not, since it has no time to confirm.

**The fix.** `planConfirmation` has the time confirmed first while a block has had only DDL, whether or not that changed anything. Such a query never runs again, so its error reaches the client.
Marking the block as mixed only after the grant would have been the other way. But the query would then wait out its `lock_timeout` twice, and the checks that follow the grant could still be dropped.

We compared nine kinds of DDL, seven of them skipped, with PostgreSQL 15. Each was followed by a query, with and without a parameter, an `INSERT ... SELECT`, a cursor, or a routine that catches the timeout and reads again.
Before the fix, only the queries and the routine after the skipped `CREATE INDEX` differed. Now none does.

**Cost.** One query in such a block waits for a round of the time quorum before it reads, as it does after any other DDL. No lock is new: skipped DDL alone still keeps nobody waiting.

**Test.** `TestABlockWhoseDDLWasSkippedReadsOnlyUnderItsLock`. The seed repeats only with the binary that found it, so it cannot show the fix.
