# A fill got 40001 without a rival, and gave it to others

Status: current.
Subject: The storage engine and bulk loads (bug).

An independent check lost a load to another session's `ALTER INDEX` or `CREATE VIEW`, since the table was drafted. An upsert above `READ COMMITTED` took the block's own spilled row for a rival's.
A block with `LOCK TABLE ... ACCESS SHARE` took another's fill for a truncation. The rebase now follows harmless changes, a spilled row never conflicts, and a lock follows a precursor.

The rule is in [6600](6600-size-changes-no-answer.md). The tests are `TestOthersTakeAFillForAnInsert` and `TestAnEmptyTableTakesItsRowsInAnyPortions`.
