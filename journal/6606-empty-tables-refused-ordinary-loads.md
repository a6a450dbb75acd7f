# Empty tables refused ordinary loads

Status: current.
Subject: The storage engine and bulk loads (bug).

An independent check got 54000 for many small inserts into one table, and for one into each of many. Only a statement that was itself large could spill.
Now the table's buffered rows count together, and any table spills once the room is nearly gone. A small insert checks its own foreign keys and appends, since to validate the table each time would be quadratic.
A fill beside an index job waits for it. A deferred unique constraint and an `AFTER` row trigger keep their limits, with a 54000 that names them.

The rule is in [6600](6600-size-changes-no-answer.md). The test is `TestAnEmptyTableTakesItsRowsInAnyPortions`.
