# A trigger's statement did not fit the schema after a migration

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check. One transaction dropped a column from a table and its archive while a `DELETE` ran. The trigger's `INSERT INTO archive SELECT OLD.*` got 42601. With `EXCEPTION WHEN OTHERS`, the rows ended in neither table.

**The cause.** A call's definitions were compared only once a nested statement had been planned. This one failed before that.

**The fix.** An error of class 42 in a nested statement becomes 40001 if another has changed a table or a body that the call has used. No handler catches that, and a lone statement runs again. [3332](3332-a-handler-ended-an-error-of-an-outdated-row.md) corrects which errors count.

**The cost.** A real mistake that coincides with such a change is reported only at the next try.

**The test** is `TestACallNeverMixesTheTwoSidesOfAMigration`.
