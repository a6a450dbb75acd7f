# What job queues and Debezium need

Status: current.
Subject: SQL, values and keys.

One job queue of five ran, and Debezium stopped before its snapshot. We read the SQL in the clients themselves (River 0.53, procrastinate, Debezium 3.1.1) and built only what they send.
All three now run unchanged in `test/clients`. The answers in `test/sql/testdata/portable/job_queues` are PostgreSQL 15's.

## Transaction ids

The database needs none, so a transaction gets one when it asks.

| Option | Verdict |
|---|---|
| The snapshot's timestamp | Two transactions can share it, and it changes with each statement at `READ COMMITTED`. Audit triggers group rows by the id. |
| A sequence | A round trip, and a node that must be up, for a function that triggers call in every transaction. |
| Cluster time with the node in its low 15 bits, returned once that time has passed | Chosen. Unique, in real-time order, with no message. It limits a node to 30,000 ids a second. |

`xid8` cannot be a column's type. Outboxes store it to compare it with `pg_snapshot_xmin`, which has no meaning here, and a refusal is better than a reader that skips rows.

## restart_lsn

Debezium goes on only if `restart_lsn` is strictly below its stored offset, which is the end of a commit. Ours equalled the confirmed position, so it warned at each start.
The first idea was the confirmed position less one. But the JDBC driver confirms keepalives by itself, and so moves the slot past the offset without any transaction in between.
So the slot now stores the time of its last confirmed transaction. That is also the honest answer: a consumer above it has missed nothing, and one below it has.

## xmax

Clients only test it against 0 in an upsert's `RETURNING`. The insert's operator adds one column if the list names it. Anywhere else it stays a missing feature.

## Arrays of composite types

A single row is text that the binder knows to be a row. Doing the same for arrays would have let every function on `text[]` take one, and sort or compare by the rows' text.
So such an array has a type of its own, which only a short list of functions accepts, and which never leaves the gateway or enters a stored text.
Each element is read and printed again when the array is made, so a bad field fails at the cast, as in PostgreSQL.

Graphile Worker still needs `ALTER TYPE ... ALTER ATTRIBUTE`, `ENABLE ROW LEVEL SECURITY` and `json_populate_recordset`, and pg-boss needs partitions.
