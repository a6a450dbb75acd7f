# A statement with a star gets the whole row, or an error

Status: current.
Subject: Migrations and DDL in blocks.

**The problem.** At `READ COMMITTED` a statement locks a row's newest version, which can have a column that was added and written after the statement began. `SELECT * ... FOR SHARE` and `UPDATE ... RETURNING *` sent that row without the column.
[3303](3303-a-client-moved-a-part-of-a-row.md) and [3304](3304-one-returned-column-failed-a-block.md) let the block go on, remembered the row's key, and failed the block if it deleted the row. A client that deleted it in its next transaction still lost the value.

**The rule.** A statement with a `*` or a whole row gets 40001 when it locks such a row, under any lock. One that names its columns gets what it asked for, wherever it sends them. A write without `RETURNING` sends the row nowhere, and goes on.

That deleted the remembered keys, and the guesses at whether a statement stores its rows elsewhere or runs in a routine.
One of the tests for "sends nothing" took `COPY (UPDATE ... RETURNING *) TO STDOUT` for such a write, since a `COPY` has no result columns. We saw that while reading it, and it is now a case of the test.

**What we rejected.** To plan the statement again with the new column would change a result whose columns the client has been told.

**The cost.** A block that only looks at `RETURNING *` gets 40001, if the new column of its very row is written during its statement. A volatile default writes every row, so a hot row can meet that once for each such `ALTER TABLE`.

Test: `TestAClientIsSentNoRowWithoutItsNewColumn`.
