# A subquery in coalesce lost its index

Status: current.
Subject: SQL, values and keys (bug).

**Found by** an independent check: `coalesce(x, (SELECT f()))` was no longer the key of an index or a hash join.

**The cause.** 3075 marked the subquery as volatile, which the planner saw too.

**The fix.** `CASE` and `coalesce` mark nothing. The gateway still applies such a filter, and now also computes such a value of an `UPDATE` by key.

**The cost.** As part of a key, the subquery may run before a row needs it.

**The test** is `TestFunctionsKeepTheirPlansAndArguments`.
