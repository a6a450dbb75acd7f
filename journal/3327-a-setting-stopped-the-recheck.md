# A subquery that read a setting was not checked again as a join

Status: current.
Subject: Transactions, isolation and locks (bug).

**Found by** an independent check. After a wait for a lock, `FOR UPDATE` returned a new row beside old `LATERAL` values, and `UPDATE ... WHERE EXISTS` changed other rows than in PostgreSQL, if the subquery called `current_setting`.

**The cause.** That function is volatile only here ([3042](3042-a-setting-was-no-guard.md)), and the rules that imitate PostgreSQL's joins went by volatility.

**The fix.** Those rules now take it for stable. An outer condition with it also chooses the rows that a subquery locks, unless the statement may change a setting.
Whether our own plan makes a join of such an `EXISTS` has not changed.

**The cost.** Such a write now chooses its rows first, and then locks them by their keys, as it does with a literal.

**The test** is `test/txn/testdata/lateral.txt`.
