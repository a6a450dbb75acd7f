# An unneeded subquery drew from a sequence

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check. `WHERE coalesce(v, (SELECT nextval('s'))) > 0` drew a value although no `v` was NULL.

**The cause.** A scan folds its filter before it reads. [3075](3075-an-unneeded-subquery-ran-a-function.md) put that off only in statements that call a routine, and not for a scan of an inverted index, or for a subquery within a subquery.

**The fix.** A subquery knows whether it, or one within it, may change something. The gateway then applies the filter. An inverted index still gets the conditions that it serves.
To go by volatility alone would have cost `(SELECT current_setting(...))` and `(SELECT currval(...))` their filters on the shards. The planner is not told, so no plan changes.

**The cost.** Such a scan sends all rows in its ranges. A subquery that gives an index its key still runs first, as in PostgreSQL.

**The test** is `TestAFilterDrawsOnlyIfARowNeedsIt`. We also compared 110 combinations of statements and subqueries with PostgreSQL 15.
