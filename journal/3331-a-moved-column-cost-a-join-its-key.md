# A moved column cost a join its key

Status: current.
Subject: SQL, values and keys (bug).

**Found by** an independent check of [3324](3324-costly-columns-move-too.md). `JOIN u ON u.id = coalesce(v.alt, v.col)` scanned all of `u` if the view's column called a user's function. With `current_setting` it became a nested loop, and timed out.

**The cause.** A column in a branch of a `CASE` or a `coalesce` did not count as tested. It moved into the join's key, which no lookup could then use.

**The fix.** Branches count too, in every condition of a subquery, and of a statement that has a join or a condition with a subquery. To count only a join's equalities would have missed ranges and correlated lookups.

We compared the scans and joins in the plans of 576 queries with those before 3324. Four differ, and they have gained a lookup. A moved function still runs for each joined row, as 3324 records.

**The cost.** In those statements, a column that a condition guards with `CASE` can fail on a skipped row again, as it did before 3324.

**The test** is `TestAJoinOnAViewsCostlyColumnKeepsItsIndex`.
