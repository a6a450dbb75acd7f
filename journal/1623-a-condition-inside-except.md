# A condition was pushed into EXCEPT and INTERSECT

Status: current.

**How it showed.** With 1.0 on the left and 1.00 on the right, `EXCEPT` returned nothing, but `WHERE scale(n) = 1` above it returned 1.0. An `INTERSECT` lost its row in the same way.
A condition could also fail on a row that `EXCEPT` removes, as `2 / k = 1` does on 0.

**The cause.** Both are a grouping over a union, and a condition on a grouping's keys moves below it. There it dropped one of two equal values.

**The fix.** No condition moves into `EXCEPT`, as in PostgreSQL, or into an `INTERSECT` that has a type whose equal values can differ. PostgreSQL 15 does push into some of those, and loses the row.

`UNION`, `DISTINCT`, `GROUP BY` and window partitions are unchanged. PostgreSQL 15 pushes such a condition into them too, so in both a count covers only the values that pass it.
A comparison of 136 such queries found those four to differ only in which of the equal values stands for its group. Nothing is pushed into `DISTINCT ON`, unlike in PostgreSQL.

**Test.** `test/sql/testdata/portable/except`, whose answers are PostgreSQL's.

**The cost.** A condition or a join above those operations no longer narrows their scans. Write it in the operands.
