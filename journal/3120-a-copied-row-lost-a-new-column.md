# A copied row lost a new or wider column

Status: current.
Subject: Migrations and DDL in blocks (bug).

**How it showed.** In an independent check a worker copied whole rows while another client added a column to both tables and wrote to it. The copy lacked the value, and nobody got an error.

**The causes.** The guard of [2706](2706-a-move-without-a-new-column.md) held only for the lock of a deletion. And a `%ROWTYPE` or `%TYPE` variable kept its type, while each statement took the newest schema.

**The fix.** A statement that meets such a row under a weaker lock gets 40001 if the row may go elsewhere than to the client. So does a trigger that uses `NEW` or `OLD` whole, and writes or locks anything.
A `%ROWTYPE` variable takes the new columns. Any other assignment that would drop a field or round a value gets 40001, if a table of the call has outgrown that type.

**Rejected.** Failing every update with a trigger, or every call that sees a new column, would fail ordinary blocks beside each `ADD COLUMN`.

**The cost.** The rules err toward 40001. An upsert in a `WITH` that feeds another table gets it even if it returns only its key.

**Not covered.** A client that itself copies what `FOR SHARE` or `UPDATE ... RETURNING *` has sent it: see [3303](3303-a-client-moved-a-part-of-a-row.md).

**The test** is `TestACopiedRowKeepsANewOrWiderColumn`. Its first form widened a `numeric`, which got 40001 even without the fix.
