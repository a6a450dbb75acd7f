# The information schema lacked a column's collation

Status: current.
Subject: Views, sequences and catalogs (bug).

**Found by** an independent check. `information_schema.columns.collation_name` was NULL for a column with `COLLATE "C"`.

**The cause.** The view is older than collations of columns, and had constants there.

**The fix.** It joins `pg_collation`, as PostgreSQL's does.

**The test** is the script `test/sql/testdata/portable/column_collations`.
