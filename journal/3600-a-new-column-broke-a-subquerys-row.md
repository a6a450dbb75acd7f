# A new column broke a view that passes a subquery's row

Status: superseded by [4351](4351-a-row-has-the-type-of-its-fields-table.md).
Subject: Views, sequences and catalogs (bug).

**Found by** an independent check of [3501](3501-a-new-column-broke-a-view-with-a-row-argument.md). After `ADD COLUMN`, a view with `WITH s AS (SELECT * FROM t) SELECT f(s) FROM s` gave 22P02 on every read, and so did `REFRESH`.

**The cause.** The subquery keeps its old columns, as it must, and the function parses its argument by the table's present ones.

**The fix.** In a stored text, a whole row whose names are those of the table's first columns gets NULL for the rest. That is PostgreSQL's answer. Other statements still get an error for a short row.

**Its cost.** `CREATE VIEW` already accepted a short row, which PostgreSQL refuses. Such a view now gives NULLs where it failed. A restore needs that, since it makes the view after the table has grown.

**What is left.** We match by name, because by position a dropped column would shift values into the wrong fields. So a view still fails if a column was renamed too. PostgreSQL also refuses the dumped view, for its short row. Both need the view to store the conversion, which we did not try.

**Tests.** `TestAViewPassesASubquerysRowWithNullForANewColumn`, and a case of `TestKnownBugSomeCornersDifferFromPostgres`.
