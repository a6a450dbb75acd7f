# Three needless or misleading errors

Status: superseded in part by [4350](4350-ddl-compares-what-a-text-means.md) and [4351](4351-a-row-has-the-type-of-its-fields-table.md). The backup's message is still open.
Subject: SQL, values and keys (bug).

**Found by** an independent check. None gives a wrong answer. All are open, with no test: there was no time to try a fix.

- After `ADD COLUMN` alone, a view gives 22P02 if it passes `ROW(id, name, x)` for the table's row, or a subquery or `VALUES` whose columns have other names. [3600](3600-a-new-column-broke-a-subquerys-row.md) fills up only a row whose names match.
- `GROUP BY f(x) IS NULL, f(x) IS NOT NULL` gives 42803 if `f` returns a row. The likely cause is that `overRecord` remembers one reader for each name, so that the second test displaces the first.
- A fresh or incremental backup with another database's DSN blames DDL, beside the true cause. The chain is unharmed.
