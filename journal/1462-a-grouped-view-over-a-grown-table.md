# A view that groups by a primary key is restored after its table has grown

Status: current.

**How it showed.** An independent check added a column under `SELECT t.*, count(u.id) ... GROUP BY t.id`. The backup succeeded, and its restore stopped with 42803.

**The cause.** The printed query hid the later column in a subquery, which has no primary key.

**The fix.** Such a table stays in `FROM` and its stars are spelled out, as for a whole row ([737](737-a-whole-row-in-a-view.md)).
Beside it, the column aliases of a join moved to other columns when a table in it grew, so that a restored view could give wrong values. The later columns are now hidden there, or get aliases of their own.

**The test.** `TestViewsThatGroupByAKeyAreRestoredAfterTheirTablesGrow`, with materialized views too.

**The cost.** The printed query names the later columns `added_N`. The stars that [1432](1432-a-view-does-not-fail-a-backup.md) leaves open cannot be printed for such a view either.
A backup that an earlier release made still has the wrong text.
