# One returned column failed a block

Status: superseded by [4151](4151-a-star-gets-the-whole-row-or-an-error.md).
Subject: Migrations and DDL in blocks (bug).

**How it showed.** In an independent check of [3303](3303-a-client-moved-a-part-of-a-row.md), eight clients ran `UPDATE ... RETURNING n` on one row and then an `INSERT`. Beside five `ADD COLUMN` with a volatile default, 200 of 548 blocks got 40001. None had before.

**The cause.** An update's scan reads every column, so any `RETURNING` passed for a whole row. And any later insert or delete passed for a move of it.

**The fix.** Both halves are narrower. Only a statement with a `*` or a whole row counts: a client that names its columns would not get the new one in any order of events. And the block remembers the row's key, and fails only if it deletes that row, or discards some of its table.

**What we rejected.** To count the returned columns fails `RETURNING id, n` on a table of two, and misses `RETURNING to_json(t)`.

**The cost.** The block keeps one key for each such row. One that takes `*` and deletes the row without a copy still fails, as under `FOR UPDATE`. A `*` anywhere in the statement counts.
A block that copies the row and leaves it in place commits again, with a copy that lacks the new column.

**The test** is `TestAClientMovesNoRowWithoutItsNewColumn`. Two of its cases had required 40001 at a write to another table. They now go on to delete the row.
