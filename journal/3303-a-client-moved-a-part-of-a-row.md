# A client moved a row without its new column

Status: superseded by [4151](4151-a-star-gets-the-whole-row-or-an-error.md).
Subject: Migrations and DDL in blocks (bug).

**How it showed.** In an independent check `SELECT * ... FOR SHARE` waited while a column was added and written. It sent the newest version without that column, and the client deleted the row ([3120](3120-a-copied-row-lost-a-new-column.md)). `FOR NO KEY UPDATE`, `UPDATE ... RETURNING *` and an upsert did the same.

**The cause.** The statement cannot tell a client that copies from one that only looks, so it failed neither.

**The fix.** It need not tell. A statement by itself is run again, and sends the whole row. A block remembers the table, also past a savepoint. It gets 40001 if it then inserts, deletes, updates another table, or discards any of that table. [3304](3304-one-returned-column-failed-a-block.md) has narrowed that, since it failed plain traffic.

**The cost.** Such a block fails even if its write is no copy. That takes a write to the new column of its very row, during its statement. A prepared `RETURNING *` that is run again gets 0A000 one execution sooner, and a query that has already sent rows gets 40001, as with `FOR UPDATE`.

**What stays.** A block that only takes the row commits, and another transaction may then move it. To refuse that commit would fail each block that just looks, which `TestACopiedRowKeepsANewOrWiderColumn` forbids. `TestKnownBugAClientIsSentARowWithoutItsNewColumn` now shows this case.

**The test** is `TestAClientMovesNoRowWithoutItsNewColumn`.
