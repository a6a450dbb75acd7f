# Two corners still differ from PostgreSQL

Status: superseded by [4401](4401-a-comparisons-cast-does-not-fail.md).
Subject: Functions and triggers (bug).

**Found by** an independent check. No fix has been tried.

- `SELECT bump() FROM t FOR UPDATE` returns the row that `bump` updates. PostgreSQL computes the list before it locks, and then skips the row as changed by its own command. Here the function runs on the locked row. In `WHERE`, both skip it. [3534](3534-for-update-returned-a-rewritten-row.md) has since fixed that.
- A far date is understood only as a side of a plain comparison ([3043](3043-a-far-date-as-a-bound.md)). A join's key, an array and a row still cast it to a timestamp, and get 22008.

**The test** is `TestKnownBugSomeCornersDifferFromPostgres`. Its answers are PostgreSQL 15's.
