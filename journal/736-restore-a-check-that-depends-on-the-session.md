# Restore a check that is not immutable after the rows

Status: current.

**How it showed.** A table with `CHECK (at::date = day)` was written in one time zone and backed up. Its restore, which runs in UTC, failed with 23514. A check with `now()` could do the same.

**The cause.** The check was part of `CREATE TABLE`, so the restore evaluated it again for every row.

**The fix.** The backup lists a check that is not immutable after the rows, as `NOT VALID`. No one zone or time need exist in which all the rows meet it.

**Test.** `TestACheckThatDependsOnTheSessionIsRestored`.

**The cost.** Such a check is `NOT VALID` after a restore, until the operator validates it. An earlier backup is not mended.
