# Plan from a logical tree, and look rows up by pushing a batch of keys down as a condition

Status: current.

## The problem

Binding and physical planning were one pass over one table. Columns were positions in that table's row, a scope had no parent, and an operator
could not be started again. So there were no joins or subqueries: 7,903 records of our sample of sqllogictest were refused, and no tool could read a catalog.

## Decisions

**Columns have IDs.** Package `logical` builds a tree in which expressions name columns by IDs that are unique in the statement. The planner turns IDs into
slots only when it makes a physical node. An ID that the row lacks becomes a parameter. That one rule gives correlated subqueries, `LATERAL` and nested loops,
and it keeps subqueries away from the shards: to a scan, a parameter is a constant. A subquery in an expression is a node whose arguments are the outer columns that it reads,
so the check for ungrouped columns and the placing of conditions needed no code for subqueries.

**No rewrite passes.** The planner goes down the tree once with what is needed from above (columns, conditions, order, number of rows). Pushdown and pruning fall out of that.
A memo with rules, as in Cascades, would find more plans. We did not build one: our queries are lookups and small joins, and planning time is paid by every new statement.
Joins are ordered greedily from several first tables.

**A lookup join is a condition.** The usual design is an operator that knows one index. Ours plans the inner side with `key = ANY ($batch)` added, and hashes what comes back.
The condition is pushed down like any other, so lookups work through views, unions and groupings, and the scan already batches ranges for each node.
The one addition is for composite keys, whose arrays are read in parallel and not as a product.

**A join corrects itself.** A lookup join also carries the plan of its whole inner side. It counts the work of its lookups, and when that passes the estimate for the whole,
it builds the hash table and goes on from there. This is the ski-rental rule, and it bounds the cost of a wrong guess about the outer side.

**A hash table spills into a sorted file, not into partitions.** A Grace hash join reorders the outer side, so a plan could not rely on its order, and `IN` subqueries would need another mechanism.
We sort the inner rows into 8 KB blocks and keep each block's first key in memory. A probe reads one block. That is quick while the file is in the page cache, and slow
beyond it; large analytical joins are not a goal. Windows, CTEs and batches use the same list of blocks.

**Operators are never rescanned.** What must run again gets an execution of its own, with its own memory account, which is closed and opened anew. The alternative was `close` and `rescan`
on every operator, each of which would have had to give back exactly what it had reserved.

**Set operations are a union and a grouping.** `INTERSECT` and `EXCEPT` count each row on each side. So they spill, and have no operator.

**Locks in a join follow PostgreSQL's EvalPlanQual.** Rows are joined at the snapshot and then locked by key. If one has changed, its new values go into the joined row, and the conditions of `FROM` and `WHERE`
are evaluated again. `IN (SELECT ... FOR UPDATE SKIP LOCKED LIMIT 1)` must become a join before that, or the recheck would run the subquery again and lock a second row.

## Evidence (measured)

- All 94,153 records of the sample pass: `go test ./test/sqllogictest -corpus DIR`.
- `TestNestedQueries` makes random joins, subqueries, CTEs, windows and writes. With `-postgres` it compares with PostgreSQL 15.
- The answers and SQLSTATEs in `test/sql/testdata/portable` and `test/txn/testdata/joins.txt` were checked against PostgreSQL 15.

## What was wrong at first

An uncorrelated subquery is computed when its scan opens, so that shards get a constant. But PostgreSQL runs it only when a row needs it, and `x > 99 AND x = (SELECT two rows)`
is no error there if no `x` is above 99. Now a scan whose subquery fails evaluates its filter at the gateway. That showed a second difference: we went on to the next conjunct after a NULL.
