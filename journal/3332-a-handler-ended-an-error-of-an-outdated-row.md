# A handler ended the error of an outdated row

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check. A migration gave a table and its archive a `NOT NULL` column while a `DELETE` ran. `OLD` lacked it, the trigger's handler caught 23502, and the row was in neither table.
The same check found the reverse: a read-only block got 40001 for catching an unset setting's 42704, beside an `ADD COLUMN`.

**The cause.** [3329](3329-a-handler-swallowed-a-migration.md) went by the error's class alone, and [3401](3401-a-handler-ended-an-error-of-outdated-code.md) knew only outdated code.

**The fix.** An error becomes 40001 if it may come from what the call holds from before a migration. Code can fail in any way. A row can only fail to fit: its statement cannot be planned, or it violates a kind of constraint of which there is a new one.
An error of class 42 is left alone if its statement can still be planned, and runs no routine. Handlers ask too, which covers the errors of declarations.

**Rejected.** To fail any caught error once a used table has changed is simpler, but fails every block that catches `unique_violation` or `no_data_found` beside an `ADD COLUMN`. To go by the constraint's name misses one that is dropped and added again.

**The cost.** The new constraint may be another than the violated one. The call must also have used a table whose columns have changed.

**The test** is `TestAHandlerEndsNoErrorOfOutdatedCode`.
