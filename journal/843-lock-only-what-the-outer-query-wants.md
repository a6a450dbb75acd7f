# A subquery locks only what the outer query wants

Status: current.

**How it showed.** `SELECT * FROM (SELECT * FROM t FOR UPDATE) q WHERE id = 1` locked the whole table. A lookup join above such a subquery locked a batch of rows beyond its `LIMIT`, or beyond what a cursor had fetched. A correlated one ran although nothing read its column.

**The cause.** No condition passed a lock, a join's batch ignored locks below it, and a lock counted as a side effect.

**The fix.** An outer condition that is not volatile joins the subquery's own, and is checked again after a wait. A join above a lock takes one row at a time unless all are certain to be needed. An unread subquery that only locks is dropped.

**What still differs.** We compared the locked rows of 60 queries with PostgreSQL's. Under a join they depend on the plan in both, and each locked more than the other in some. PostgreSQL also carries `u.id = 2` over an equality into the subquery,
pushes volatile conditions down, and runs an uncorrelated subquery only when a row needs it. No form of a job queue differed. A view cannot have `FOR UPDATE`.
After a wait, we evaluate `EXISTS` afresh where PostgreSQL tries only the row that it had found. We kept that, since copying it would skip rows that meet their condition. SQL.md lists these.

**The tests.** The last two scripts of `test/txn/testdata/choosing_rows.txt`, and `TestALookupJoinLocksNoRowBeyondItsLimit`.

**The cost.** Such a join under a `LIMIT` or in a cursor takes a round trip for each row.
