# A whole row was NULL at a snapshot from before SET NOT NULL

Status: current.

**How it showed.** A `REPEATABLE READ` block read `to_json(t)` through an outer join, after another had filled `t`'s first column and made it `NOT NULL`. It got NULL for a row that was there.

**The cause.** The first `NOT NULL` column told whether the join had found a row. An older snapshot can see a NULL there.

**The fix.** The row is absent only if all its columns are NULL. That is exact for a table with a primary key. For one without, see [990](990-the-row-id-tells-a-whole-row.md).

**Test.** `TestAlterTable/a_snapshot_before_NOT_NULL`.

**The cost.** One test for each column, where the join has found no row.
