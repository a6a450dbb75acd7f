# A name in a materialized view became a number

Status: current.

**How it showed.** An independent check of [journal 1649](1649-a-materialized-regclass.md) read a materialized view of `regclass` values as a user who may read only that view, and got numbers.
So did every user for an index after `TRUNCATE`. PostgreSQL and `4942465` print the names.

**The cause.** The lookup dropped the stored name when it found nothing. But a user sees only the relations on which it has a privilege, and an index or a sequence can get a new OID.

**The fix.** A value keeps its stored name if the lookup finds none. That reveals nothing that the view does not hold.

**Test.** `TestAMaterializedRegclassKeepsANameThatCannotBeLookedUp`.

**The cost.** As in `4942465`, the name of a dropped object stays until the next refresh, where PostgreSQL prints its number (`TestKnownBugAMaterializedRegclassNamesADroppedTable`).
A user who cannot see an object does not see its rename either.
