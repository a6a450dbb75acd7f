# A volatile default emptied a cursor `FOR UPDATE`

Status: current.

**How it showed.** In an independent check, a transaction made and filled a table, declared a cursor `FOR UPDATE` on it, and added a column with a volatile default. The cursor then ended without its remaining rows, and without an error.

**The cause.** The defaults are written to the transaction's own rows. A cursor that locks skips a row which its transaction has written since the `DECLARE`, as in PostgreSQL.

**The fix.** That `ALTER TABLE` gets 55006 while such a cursor or portal uses the table. PostgreSQL gives that to any `ALTER TABLE` beside any cursor. The other alterations that were tried leave a cursor its rows, so they stay allowed.

**The test.** `TestAVolatileDefaultHidesNoRowFromALockingCursor`.

**The cost.** None.
