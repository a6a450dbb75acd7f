# Push an UPDATE down only if nothing can fail after its commit

Status: current.

Found by reading, then shown by a test.

## Symptom

    UPDATE t SET a = 0 WHERE id = 1 RETURNING 1 / a;

gave "division by zero", and the row was changed all the same. A `DELETE` did likewise. With a
large row, the error could also be 53200, which is promised to have written nothing. A client
that tried again would apply its change twice.

## Cause

A write by primary key that touches no index runs and commits at its shard, in one call (a
pushed-down update). `RETURNING` is computed afterwards, at the gateway, and its row is then
charged to the node's memory. Both can fail. On the general path both come before the commit.

## Fix

| Option | Against |
|---|---|
| No single call with `RETURNING` | A hot counter, `SET n = n + 1 RETURNING n`, would fall to one write for each round trip. |
| Compute `RETURNING` at the shard | More to send and to log, for a rare form. Some functions need the session. |
| A single call only if nothing is left to compute (chosen) | `RETURNING n + 1` takes the general path. |

The first row of a `RETURNING` is no longer charged. A `SELECT` holds one row for free too.

## Why the tests missed it

They made the `SET` list, the filter and the constraints fail, all of which run at the shard.
The checker's statements have no expression that can fail.
