# Refuse a snapshot from before a TRUNCATE or a re-created table

Status: current; narrowed by [90](090-check-all-objects-before-ddl.md).

Found by reading, then shown by a test.

## Symptom

A `REPEATABLE READ` transaction reads a table and finds a row. Another session truncates the
table. The first reads again, at the same snapshot, and finds it empty, with no error. An
imported snapshot did the same. That breaks P2.

## Cause

A statement plans under the present schema, however old its snapshot. `TRUNCATE` gives the table
new, empty indexes, and so does a `DROP` with a `CREATE` of the same name. In PostgreSQL both wait
for the reader's lock. Here they wait for nobody.

## Fix

The primary index now records when it began, as a built index does. A fixed snapshot from before then
gets 40001, or 72000 if it was imported, since another try would not help. The job ends only when that
time has passed on every clock, so a transaction that starts after the statement has returned is not
refused.

| Option | Against |
|---|---|
| Read the old indexes | Their keys are still there, but every node would need the catalog's history. |
| Make `TRUNCATE` wait for readers | An idle transaction could hold up a schema change. |
| Refuse only a transaction that has read the table before | It leaves imported snapshots wrong. |
| Refuse the snapshot (chosen) | PostgreSQL shows an empty table to a transaction that had not touched it. We give an error. |

At first this refused every table that was newer than the snapshot. [90](090-check-all-objects-before-ddl.md) narrows it.

## Why the tests missed it

They truncated under writers, and under a `SERIALIZABLE` reader that went on to write. None read
twice. The checker does not truncate.

## What else the review tried

These found nothing. The programs were thrown away.

- About 57,000 random statements, compared with PostgreSQL 15, over sixteen types. The values
  included 1.0 and 1.00, -0, NaN, trailing blanks, and '1 day' and '24 hours'. The indexes were partial,
  descending, covering, unique, routed, and on expressions.
- Transfers that change primary keys, with savepoints and `ON CONFLICT`, under four builds and drops at once
  on their table. The retention was one second, and nodes were killed and paused.
  Two runs made 303 builds and 10,379 comparisons of index and table. Five comparisons differed. The
  second run showed why, for its two: the program had reconnected, and was reading outside its transaction.
  [90](090-check-all-objects-before-ddl.md) repeats the runs with a program that cannot.
- Inserts over many shards with a `statement_timeout` of 1 to 9 ms. None that got 57014 was written.
