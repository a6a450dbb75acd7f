# An unneeded subquery ran a writing function

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check: `WHERE id > 0 OR (SELECT mark()) = 1` wrote, although no row needed the subquery. An uncorrelated subquery is folded before a scan, so that shards can apply the filter.

**The fix.** If a statement calls a routine, and a scan's filter has a volatile subquery, the gateway applies the filter. The scan keeps its ranges. In an aggregate, or after the first operand of `CASE` or `coalesce`, such a subquery is never folded. It still runs once.

**A wrong guess** was that marking the operands of `OR` too is enough. That missed a plain comparison on an empty table, and would have kept indexes from serving the `OR`.

**The cost.** Such a scan sends all rows in its ranges. A subquery that gives an index its key, or that `IN` has made a side of a join, may still run first, as it may in PostgreSQL.

**The test** is the script `test/sql/testdata/portable/function_corners`.
