# A condition on current_setting was no guard

Status: current.
Subject: SQL, values and keys (bug).

**Found by** an independent check ([2501](2501-conditions-guard-each-other.md)). `ref::int > 0 AND kind = current_setting('my.kind')` got 22P02 on rows of other kinds.

**Cause.** The function is volatile here, so its condition was tested last: after the shards, and above joins, views and groupings.

**Fix.** It stays volatile, so that nothing computes it ahead of its row. That is what had broken the first attempt.
But it has no effect, so it may reject a row on which another condition has failed. And if the statement calls nothing else that is volatile, its condition moves down the tree like any other.

**Cost.** Beside such a condition, those that may fail are tested at the gateway, so more rows travel. They still narrow an index's range. In a join, fewer rows are joined.

**Test.** `test/sql/testdata/portable/guards_of_views`. Generated queries showed that our first version stopped at a `DISTINCT`.
