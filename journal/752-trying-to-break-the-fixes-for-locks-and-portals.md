# Trying to break the fixes for locks and portals

Status: current.

An independent check of 520 to 525 and 550 to 555. It found [750](750-a-child-cancels-its-inherited-locks-before-it-grants-more.md) and [751](751-if-not-exists-does-not-wait-for-a-job-that-waits-for-it.md).

- **Confirming and vouching (520).** Eleven clients numbered bookings under a lock on another table's row, taken by `FOR UPDATE`, a CTE, an `UPDATE` or an upsert, with savepoints and foreign keys. In four minutes with 16 kills,
  8 clean stops, 12 pauses and splits from 2 shards to 42, none of 4,293 commits took a number twice or was lost. Locks lost twice, broken locks and early release were also reasoned through.
- **Moved rows and unique values (524, 525).** About 7,500 random pairs of a transaction and a statement that meets its rows, compared with PostgreSQL 15, also with keys routed by range. What differed was known: a lock outlives `ROLLBACK TO`,
  an upsert under `REPEATABLE READ` gets 40001 for a key that was freed after its snapshot, and a statement's own keys are checked at its end. Under the faults above, no update missed a row whose key kept changing.
- **SERIALIZABLE (521, 525).** Of about 9,000 random pairs that both committed, all but one had the answers of a serial order. In that one, a transaction got 23505 for a value that was taken after its snapshot, rolled back to a savepoint,
  read the table without that row, and committed no write. PostgreSQL allows that too.
- **Cursors and portals (523, 550, 554).** About 4,000 random scripts of fetches, own writes and savepoints returned PostgreSQL's rows. Small differences remain: a portal's expressions keep the time zone of its Bind,
  an uncorrelated subquery may run when the portal is opened, and an Execute in a failed block gets 34000 and not 25P02.
- **Jobs in a block (553).** The snapshot held. But a `REPEATABLE READ` block that has read, and then rewrites a table, gets 40001 if it goes on to use that table, and the rewrite stays committed. Its `ROLLBACK` says so, with 2D000.
- **Batched COPY (551).** Only read.
