# A view's column with a subquery or a user's function failed on a skipped row

Status: current.
Subject: Views, sequences and catalogs (bug).

**Found by** an independent check, and left open in [3041](3041-a-views-column-failed-on-a-skipped-row.md).

**The cause.** The planner moved only those columns to their readers that a shard could compute. Nor did it move any into the select list of a `FOR UPDATE`, or into the `SET` of an `UPDATE ... FROM`.

**The fix.** Any column that may fail and is not volatile now moves, also past a lock. There are two exceptions, which keep plans as they were:

- A column that a condition tests stays, unless that is in a `CASE` and nothing is joined ([3331](3331-a-moved-column-cost-a-join-its-key.md)). No condition can sink through such a column, so a view over a view would have lost its filter, or a join its key.
- A subquery that cannot fail, or that can become a join, stays and is passed on as a column. Above the view's select list it would cost a round trip for each row.

We compared 4,000 generated statements with PostgreSQL 15. None gave other rows. Those that failed only here fell from 1,413 to 109, and none is new. In 128, up from 5, only PostgreSQL fails, since its plan computes more.

**The cost.** As in PostgreSQL, a function runs for each use and each joined row. On one node, a view of 1,000 rows with a function that reads a table, joined with 20 rows each, took 376 ms in place of 32, and 502 in place of 25 when grouped by it.
A subquery remembers its recent results, and took 28 ms in place of 23. These are the best of three runs on a busy machine.

**Open.** The two exceptions can still fail. So can a subquery in a view that sorts, a column beneath an outer join unless NULLs pass through it, and a `NOT MATERIALIZED` query that is read twice, which we never copy.
Deferring the error in place of the computation would cover all, but needs a value that stands for an error, and a way to undo a function that has failed half way.

**The tests** are `test/sql/testdata/portable/guards_of_costly_columns` and `TestKnownBugSomeAnswersDifferFromPostgres`.
