# A statement that is run again keeps its locks

Status: current.

**How it showed.** In torture seed 73022, a `SERIALIZABLE` write of 3,000 rows had no answer after 75 s, while its rivals committed. That history was not kept, so we cannot be sure that this was its cause.
But eight clients that update single rows kept an autocommit `UPDATE` of 3,000 rows from ever committing, at `REPEATABLE READ` and `SERIALIZABLE`. It got 40001 after 12 s or more, and after 90 s on a busy machine.

**The cause.** Each attempt found a row that had changed since its snapshot, gave up all its locks, and began again, 200 times. No attempt had a better chance than the one before.

**The fix.** From its second failure on, a statement hands its locks to the next attempt, which is a new transaction with a new snapshot. The rows under them cannot change, so each attempt gets at least one batch of 1,024 rows further.
The statement above now commits in three to five attempts, in about a second. A deadlock, and a failure at the commit, still release everything.

Locks do not help a statement whose commit is refused for rows that it has only read. So the retries are also bounded by time: after 16 attempts and 10 s the client gets 40001, which PostgreSQL would have given at the first.

**The tests** are `TestSmallWritesDoNotStarveALargeStatement` and `TestASlowStatementIsNotRunAgainForMinutes`.

**The cost.** The small writers wait for the large statement, as they do under `READ COMMITTED`. It may keep the lock of a row that its last attempt does not choose.
A statement of some hundred thousand contended rows still gets 40001, since it runs out of time first. In a transaction block the first conflict is an error, as in PostgreSQL.
