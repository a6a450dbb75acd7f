# Equal aggregates with a volatile argument are computed apart

Status: current.

**How it showed.** `sum(random()) = sum(random())` was true.

**The cause.** Equal calls of an aggregate or a window function shared one result, whatever their arguments.

**The fix.** A call with a volatile argument shares none, except in a sort key, which must be able to name a target.

**The cost.** A sort key takes the first equal call. So `SELECT DISTINCT sum(random()) + 1, sum(random()) + 2 ... ORDER BY sum(random()) + 2` matches no target, and is refused. Sort by position instead.

**The test.** The last case of `test/sql/testdata/portable/select`.
