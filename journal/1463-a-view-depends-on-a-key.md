# `pg_dump` puts a view after the primary key that it groups by

Status: current.

**How it showed.** An independent check dumped `SELECT id, s, count(*) FROM t GROUP BY id`. The view came before the primary key, so the dump did not load.

**The cause.** `pg_depend` had no row from the view's rule to the constraint.

**The fix.** It has one. The key is found from the names in `GROUP BY`, so older views have it too, and nothing new is stored.

**The test.** `TestADumpOfViewsThatGroupByAKeyLoads`, which loads into PostgreSQL and into Ledgerline.

**The cost.** A view that groups by a key and does not need it may have the row too, unlike in PostgreSQL. See [1466](1466-a-view-that-needs-no-key.md).
