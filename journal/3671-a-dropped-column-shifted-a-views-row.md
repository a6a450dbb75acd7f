# A dropped column shifted a view's row

Status: superseded by [4350](4350-ddl-compares-what-a-text-means.md).
Subject: Views, sequences and catalogs (bug).

**Found by** an independent check of [3600](3600-a-new-column-broke-a-subquerys-row.md). A view with `f(s) FROM (SELECT * FROM archive) s`, where `f` takes a row of `t`, gave 22P02 after `t` lost a column. Once `t` gained one, its values were in the wrong fields.

**The cause.** The function parses its argument by position, and the view does not store what the positions meant.

**The fix.** `DROP COLUMN` binds again the views that call a function of the table's rows. It gets 0A000 if one passes another relation's row, `ROW(...)` or a literal. We decided against an error at the time of reading: by then a dropped and an added column can look like a rename.

**Its cost.** PostgreSQL allows the drop. Here the view has to be dropped and made again.

**What is left.** The row still shifts if `DROP TYPE ... CASCADE` drops the column, or if a `RETURN` body, a parameter's default or a `WHEN` passes it without a cast. There was no time to try those.

**Tests.** `TestNoDroppedColumnShiftsTheRowThatAViewPasses`, and a case of `TestKnownBugSomeCornersDifferFromPostgres`.
