# A view's column failed on a row that its reader skips

Status: current.
Subject: Views, sequences and catalogs (bug).

**Found by** an independent check ([2501](2501-conditions-guard-each-other.md)). With `ref::int AS id` in a view, `CASE WHEN kind = 'user' THEN id END` got 22P02. So did a join that drops the other rows.

**Cause.** We computed a subquery's columns for all its rows. PostgreSQL merges it into its reader.

**Fix.** The planner takes each column that may fail out of such a subquery, and puts its expression where it is read (`plan/postpone.go`). The subquery passes on the expression's inputs.
A column stays if a `LATERAL` item reads it, or if the expressions would grow too large. Beneath an outer join it moves only if NULL inputs make it NULL with nothing computed.
The planner's test for rejected NULLs is too weak for that: it accepts `a + 1 / coalesce(b, 0)`, which would fail on the join's own NULLs.

We compared 6,500 generated queries with PostgreSQL 15: nested subqueries under every kind of join, groupings and windows. None gave other rows. Three failed only here, and the one that we read led to part of [3042](3042-a-setting-was-no-guard.md).
Our first version took cubic time in the depth: a second for 100 nested left joins, in place of 0.12 s. Each select list is now merged once.

**Cost.** As in PostgreSQL, such a column is computed once for each use and each joined row, and a join carries its inputs, which may be wider.

A column with a subquery or a user's function that is not inlined stayed where it was, until [3324](3324-costly-columns-move-too.md).

**Test.** `test/sql/testdata/portable/guards_of_views`.
