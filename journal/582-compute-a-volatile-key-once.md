# Compute a volatile key once, and other volatile columns after the sort

Status: current.

**How it showed.** `SELECT random() AS r ... ORDER BY r FOR UPDATE` returned other values than it had sorted by. And `SELECT nextval('s') ... ORDER BY random() LIMIT 1` called the function for every row, as did a query with `DISTINCT ON` or with a subquery for a key.

**Cause.** The select list was computed either wholly before the sort or wholly after it, and in that case the keys were computed twice.

**Fix.** A new operator, `logical.Extend`, computes the volatile keys below the sort. All other volatile columns are computed above it, as in PostgreSQL.

**Test.** `test/sql/testdata/portable/literals`.

**Cost.** None.
