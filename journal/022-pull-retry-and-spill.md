# Pull rows through operators, retry only unseen statements, and spill sorts

Status: current; [221](221-a-rollback-fails-if-ddl-has-committed.md) adds what a rollback reports after DDL.

## Pull, not push

A portal can stop after any row and go on in a later message. With rows pushed through callbacks
that needs a goroutine for each portal, and a hand-off for each read by key. So operators are
pulled, and nothing runs between calls. Joins will be operators with two inputs.

## A retry needs to know that the statement is a whole transaction

A statement that is a whole transaction can be run again after a conflict, and a one-row UPDATE can
be a single call. In the extended protocol, that is known only when Sync follows Execute. So
the connection reads one message ahead. A client must send that message before it can expect an answer.

A statement cannot be run again once the client has seen part of its result. So a write runs to its
end and commits before RETURNING is sent, and even the row description waits for the first row. The
client cannot send a COPY again either, so its rows are kept, encoded, until their batch commits.

## FOR UPDATE above a sort

`ORDER BY priority LIMIT 1 FOR UPDATE SKIP LOCKED` must lock one row, not all that were sorted.
Carrying each row's stored version through the sort would keep it from spilling. Instead the
row is found again by its primary key, and locked, when it is wanted. That is a call for each row;
if an index gives the order, the scan locks in batches.

The first version was wrong. A lock by key applies the scan's filter to the locked row, but not the
scan's separate recheck condition, and we passed the condition only as the recheck. Under READ COMMITTED
a queue could hand out a job that another worker had just taken. The scripts, whose answers are
PostgreSQL's, did not see it, because no statement in them waits and then goes on. It was found by
reading the table layer, and now has a test that failed before the fix.

## Memory

One budget serves a node's statements. Options for an operator that outgrows it:

- Fail. Simple, but `ORDER BY` and `GROUP BY` over a whole table are how people audit an index.
- Spill. The backfill already has an external sorter for byte keys, and our keys sort as bytes.

Sorts spill. Grouping spills through the same sorter: it empties its hash table as partial states,
the same that shards send, and merges neighbours at the end. DISTINCT is planned as grouping where
it can be. What has no partial state fails with 53200.

A sort sets aside a quarter of the free budget, but only once it passes 1 MB. Below that it keeps
its own records, and under a LIMIT only twice as many as are wanted. Otherwise a few small sorts
at once would exhaust the budget. The first 256 KB of a statement are not counted at all.

Measured once, on a busy machine, with `--memory 256MB` and 2 million rows of 160 bytes: a full sort took
4.0 s and a grouping into a million groups 5.2 s. The node's peak stayed at the 219 MB that loading had reached.

## DDL in a transaction

A job cannot be rolled back with a transaction, and refusing DDL there breaks the migration tools. So
the transaction is committed first, with a NOTICE. The statement is checked before that, so a typo commits nothing.
A cancel that arrives while the job is being recorded waits for its id: otherwise the client
would hear "cancelled" of a build that goes on.
