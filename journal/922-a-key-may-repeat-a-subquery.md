# A key may repeat a subquery of the select list

Status: current.

**How it showed.** `SELECT (SELECT ...), count(*) FROM t GROUP BY (SELECT ...)` got 42803, and the same with `DISTINCT` and `ORDER BY` got 42P10. With a volatile subquery, the rows were sorted by other values than were returned.

**The cause.** Each subquery that is bound gets a number of its own, so two that are written alike were never equal.

**The fix.** A subquery in `GROUP BY`, `HAVING`, `ORDER BY` or `DISTINCT ON` stands for one in the select list that has the same parse tree. That costs a copy of their trees, in queries that have both.
An aggregate with `DISTINCT` still refuses a subquery as its order, with 42P10.

**The test.** The last cases of `test/sql/testdata/portable/evaluation_order`.
