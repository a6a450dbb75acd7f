# Parts of a statement had times of their own

Status: current.
Subject: SQL, values and keys (bug).

**Found by** a reading of the code after [3121](3121-a-routines-statement-time.md). In a routine, `ADD COLUMN ... DEFAULT statement_timestamp()` stored a later time than the client's statement had. An argument of `EXECUTE` had an earlier one than the prepared statement.

**The cause.** Each place that made an environment read the clock.

**The fix.** The session keeps one time for each statement of its client, which the first to ask sets. That also covers the batches of a `COPY`. A transaction's time is set as before, and equals that of its first statement.

**Not changed.** A job has no statement, and reads the clock for a check. Each statement of a simple query has its own time, where in PostgreSQL they share one.

**The test** is `TestAllPartsOfAStatementHaveOneTime`.
