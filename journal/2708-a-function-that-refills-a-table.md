# A write failed for good if its function refilled a table

Status: current.
Subject: Migrations and DDL in blocks (bug).

**How it showed.** In an independent check an `INSERT` got 40001 every time, if a function that it called truncated and refilled another table, and the catalog had any foreign key.

**The cause.** The check for an action that has reached a rewritten table looked at the function's writes too, and took its `TRUNCATE` for another's rewrite.

**The fix.** It passes over those writes. Their own statements have checked them, and run their actions.

**Test.** `TestAWritesFunctionMayRefillAnotherTable`.

**The cost.** None.
