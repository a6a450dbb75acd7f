# A whole row in a view has its table's present columns

Status: current.

**How it showed.** A view with `to_json(t)` kept its keys after `RENAME COLUMN`, and gained none after `ADD COLUMN`. PostgreSQL 15 gives the table's present columns.

**The cause.** A view reads a changed table under an alias with the old names, and a whole row was made from the alias.

**The fix.** The whole row of a table or a view takes no notice of an alias, in any statement, as in PostgreSQL 15.
A backup used to print such a view with a subquery in the table's place, to hide the later columns from `*`. It now leaves the table there, and spells the stars out (internal/sql/logical/star.go). So views that exist already need not be made again.

**Test.** A case of `test/sql/testdata/portable/views`, and `TestAViewWithAWholeRowIsPrintedAsItIsRead`.

**The cost.** Such views now show the columns that were added since they were made, also to users who may read only the view.
The stars are spelled out from the text. If that cannot be done, as over a `USING` join with a function, printing the view gets 0A000, and so does a backup, until the view names its columns.
