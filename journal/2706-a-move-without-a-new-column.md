# A waiting statement moved a row without a new column's value

Status: current.
Subject: Migrations and DDL in blocks (bug).

**How it showed.** In an independent check an archiver's `DELETE ... RETURNING *` waited for a row. A column was added, and the holder stored a value there. The archiver deleted that version, and copied only the columns that it knew. A trigger with `OLD.*` did the same.

**The cause.** A statement holds no lock on its table's definition. It noticed a newer row with a wider value, but not one with more columns.

**The fix.** It gets 40001 if such a row has columns that it does not know, and it may be moving the row: it locks as a deletion does, and reads every column, returns what it deletes, or fires a trigger.
An update keeps those columns, and a plain `DELETE` copies nothing, so neither fails.

**Test.** `TestAStatementThatWaitsForARowAcrossAMigration`.

**The cost.** `SELECT * ... FOR UPDATE` in a block gets that error too, since its client may be the archiver.
