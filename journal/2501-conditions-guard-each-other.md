# A condition does not fail on a row that another rejects

Status: current.
Subject: SQL, values and keys (bug).

An independent check added an index, and `kind = 'user' AND ref::int > 5` began to get 22P02. The index had `ref` but not `kind`, so its shards tested the cast first.

We then compared 1,470 generated queries with guarded casts and divisions on PostgreSQL 15, with and without indexes. 580 differed. There were several causes.

| Cause | Now |
|---|---|
| An index's shards tested every conjunct that they could | If any stays behind, so do all that may fail (`Expr.MayFail`) |
| Conjuncts ran as written, `WHERE` before `ON`. PostgreSQL runs the cheaper first | A row fails a filter only if no other conjunct rejects it (`Expr.Keeps`) |
| A guard that calls a user's function ran at the gateway, after the shards | What may fail runs there too, if all such conditions are cheap |
| `current_setting` was volatile, and so tested last | Still open: see below |
| The key of a semi-join or an outer join was computed for all rows | It is NULL for those that the join's other conditions reject |
| A subquery computed its bounds from the outer row before any condition | Their error counts only if a row needs the value |

To sort conjuncts by PostgreSQL's costs was the first idea. It would have broken queries that work today, with a costly guard before a cheap division.
Index predicates keep their strict order, since stored entries depend on it.

The cost: a condition with arithmetic, a narrowing cast or an unlisted function no longer saves lookups if the index lacks another condition's column. A few queries that fail in PostgreSQL succeed.
Until all nodes are upgraded, an older shard tests in the written order.

One cause remains: the columns of a view or a subquery are computed before the outer query's joins and `CASE`, where PostgreSQL merges the two.

**Two first attempts were wrong,** as a second check showed. Any function counted as a guard, so one that writes ran for all 2,000 rows where 4 matched.
And `current_setting` was made stable. That computed it before any row, also in a branch that none takes and before a `set_config` of the same statement. `TestWhatAStatementLooksUpOrCallsLate` has both.
That change was undone, and its two cases in `guards` gave way to one in `TestKnownBugSomeAnswersDifferFromPostgres`.

Test: the scripts `guards` in `test/sql/testdata`.
