# Restore a default that draws from an identity after the tables

Status: current.

**How it showed.** A backup succeeded, and every restore of it failed with 42P01. A column's default drew from the sequence of another table's identity column.

**The cause.** A restore makes the tables in any order, and that sequence comes only with its table.

**The fix.** The backup lists such a default as an `ALTER TABLE` of its own, after the rows.

**Test.** `TestADefaultThatDrawsFromAnIdentityIsRestored`.

**The cost.** One more schema change in a restore for each such default. A backup that was taken before this fix is not mended.
