# Restore rows that met only a pattern's former values

Status: current. The case that it left open is fixed in [1433](1433-a-restore-sets-a-check-aside.md).

**How it showed.** A table had `CHECK (substring(s from '(a*)+b') = 'aa')` and the row `'aab'` from before format version 4 ([1120](1120-a-function-keeps-its-values.md)). Its backup succeeded, and the restore failed with 23514 and loaded nothing more.
An older unique index whose rows are duplicates by the corrected values would stop it too, before the foreign keys, the sequences' values, the views and the users.

**The cause.** A backup has definitions as text, which the restoring cluster binds to the corrected functions.

**The fix.** A check that may have other values now is listed after the rows, as `NOT VALID`, like one that depends on the time. A restore goes on without an index that fails on the rows, with 23505 or a data exception,
and without the statements that name it. It ends with an error that lists them, as for a materialized view.

**The test.** `TestRowsThatMetOnlyAPatternsFormerValuesAreRestored`.

**The cost.** An older check whose pattern is not a constant comes back as `NOT VALID` even if its rows meet it. A table's comments and its owner are one definition, so a comment on a missing index leaves all of those to the operator.

**Open.** A backup that `ee25312` took has the check inside `CREATE TABLE` (`TestKnownBugAnOlderBackupsCheckStopsItsRestore`). Nothing is lost: after `DROP CONSTRAINT`, the same command finishes. We confirmed that with the real binary.
We did not have the restore drop it by itself. It would have to keep the definition somewhere until the rows are in, or lose the constraint in silence if it were interrupted.
