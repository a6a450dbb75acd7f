# FOR UPDATE locks only the rows that it returns, and skips those that its transaction has overwritten

Status: current.

**Rows locked ahead.** A scan locked up to 1,024 rows at once unless a `LIMIT` was right above it. A worker that fetched one job from a cursor held the whole queue, and the next worker's `SKIP LOCKED` found it empty.
An operator's demand now also says how many rows will be taken for certain, and only those are locked ahead. The default is one, and a portal that can be suspended always locks one at a time.
That costs a round trip for each row in a cursor, in a CTE, and under a filter or a join that has a `LIMIT` above it. A join that looks up a batch of outer rows still locks that batch.

**Overwritten rows.** A cursor returned the old version of a row that a later statement of its own transaction had changed or deleted, so a client that wrote back what it was given undid its own update.
The lock looked only at committed versions. Such a row is now skipped, as in PostgreSQL. A statement's own writes do not count, since a plan may run a locking subquery twice and must get the same rows.

**Rows with an error.** `Rows.Next` dropped an error that came with rows, which once let half of a transfer commit. The planner no longer took the path that did so. Now no source returns both, and `Next` looks at the error first.

The scripts at the end of `test/txn/testdata/choosing_rows.txt` show all of these, and also hold the locks under an aggregate and the second look at a condition that only the gateway can evaluate.
