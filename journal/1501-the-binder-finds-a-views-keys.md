# The binder says on which keys a view relies

Status: current.

**How it showed.** After [1466](1466-a-view-that-needs-no-key.md), PostgreSQL still refused the dump of `SELECT id AS k, s COLLATE "C" AS c FROM t GROUP BY k, c`, which it had loaded from `2f7de1f`.

**The cause.** The dependency on a key was guessed from the query's names.

**The fix.** The view's query is bound again, without expanding the views under it, and grouping notes each table whose key it used. The guess is deleted, for printing too.
PostgreSQL also wants the key for a whole row whose columns are all grouped, and for a column in an unused window or the select list of an `EXISTS`, so those count.

**The test.** `TestADumpOfViewsThatOnlySeemToNeedAKeyLoads`.

**The cost.** Reading `pg_depend`, or printing a view, binds each view that has `GROUP BY`.

**Checked.** In 1,460 random grouped views over joins, the dependencies were PostgreSQL's, but for 11 with a whole row in an aggregate and all of its table's columns in `GROUP BY`. Those still depend on the key.
