# An open transaction's rows lost a volatile default

Status: current.

**How it showed.** A transaction inserted a row, and another added a column with `DEFAULT gen_random_uuid()`. The first then read NULL there, and if it updated the row, it committed that NULL.
The row also got NULL if the column's type was changed before the `COMMIT`.

**The cause.** Only the commit gave defaults, and only to rows that lacked the column. An update stores every column that it knows. And a converted column is no longer marked as having been filled.

**The fix.** A statement, or a foreign key's search, first gives the transaction's rows such defaults (`fillOwnRows`). During a rewrite, a commit fills by the table's definition before it does by the target's.
After a rewrite the old default is gone, so the transaction gets 40001.

**Test.** `TestAlterTable/own_rows_and_a_new_default`.

**The cost.** A look at the catalog for each table that a transaction has written, in each statement. The 40001 also meets a row that is older than a converted column whose default was set separately.
