# Each statement of a routine had its own statement_timestamp

Status: current.
Subject: Functions and triggers (bug).

**How it showed.** In an independent check an audit trigger gave five times to the rows of one statement.

**The cause.** A nested statement read the clock, as a client's does.

**The fix.** A nested query or write takes its caller's time. `pg_blocking_pids` keeps its answers for as long as that time stays the same, so each nested statement now clears them.

**The test** is `TestARoutineHasItsClientsStatementTime`.
