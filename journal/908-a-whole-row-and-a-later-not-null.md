# A whole row was NULL at a snapshot from before SET NOT NULL

Status: current.

**How it showed.** A `REPEATABLE READ` block read `to_json(t)` through an outer join, after another had filled `t`'s first column and made it `NOT NULL`. It got NULL for a row that was there.

**The cause.** The first `NOT NULL` column told whether the join had found a row. An older snapshot can see a NULL there.

**The fix.** The row is absent only if all its columns are NULL. That is exact for a table with a primary key. Without one, a row that has nothing but NULLs at such a snapshot is still taken for absent (`TestKnownBugARowOfNullsFromBeforeNotNullSeemsAbsent`).
The hidden row id would tell, but a view would then depend on it, and a new primary key drops it. That was not tried.

**Test.** `TestAlterTable/a_snapshot_before_NOT_NULL`.

**The cost.** One test for each column, where the join has found no row.
