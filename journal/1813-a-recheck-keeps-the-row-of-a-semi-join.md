# After a lock wait, a semi-join keeps its row

Status: current.
Subject: Transactions, isolation and locks.

**The problem.** Under `READ COMMITTED`, a row that has changed during a wait is tested again. We evaluated every subquery afresh. PostgreSQL makes joins of a correlated `EXISTS` and of `op ANY (uncorrelated subquery)`,
and tries the new version only with the inner row that it had found. So `DELETE ... WHERE EXISTS (SELECT FROM u WHERE u.k = t.k)` deleted a row whose `k` had moved to another match, and PostgreSQL does not.
A `NOT EXISTS` had found no row, so there it always holds again.

**The options.**

- *Carry the inner row through the plan,* as for an ordinary join. Our planner may run an `EXISTS` as a semi-join, as a join with its distinct keys, or as a subplan. Only the first has such a row, and the answer would depend on the plan.
- *Fail the row whenever a column that the subquery reads has changed.* Wrong for `u.v > t.v`, where the same row may still match.
- *Ask for one inner row that matches both versions.* Chosen (`plan/recheck.go`). It needs only the old values of the locked row, and runs only for a row that has changed.

If several inner rows matched the old version and only some match the new one, PostgreSQL's answer depends on which it met first. Ours is then the one in which the row stays.

**A wrong guess.** `IN` seemed to need nothing, since it becomes a join. It does so only in `WHERE`: in the `ON` of a join, and for `LIKE ANY`, it was a subplan.

**Test.** `test/txn/testdata/joins.txt`, whose answers are PostgreSQL's.
