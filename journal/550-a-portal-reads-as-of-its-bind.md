# A portal reads as of its Bind

Status: current.

**How it showed.** A transaction bound a query, emptied the table, and wrote the portal's rows back. It found none, and committed an empty table. asyncpg's cursors send just that.

**Cause.** A portal took its snapshot at its first Execute. PostgreSQL takes it at Bind. `DECLARE` was right already.

**Fix.** `Session.openBound` opens every bound query, as `DECLARE` does, before another statement runs and before a Sync or a Flush is answered. Bind itself does not,
because the usual Bind, Execute, Sync must stay a transaction that can be retried. A rollback to a savepoint now also closes a portal that was bound after it and never run.

**Test.** `TestAPortalSeesTheRowsAsOfItsBind`.

**Cost.** A query that is bound and not executed at once is planned sooner, and holds back garbage collection from then on. An error in opening it comes with the next message, and not with the Bind.
