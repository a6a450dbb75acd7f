# A restore sets aside a check that the rows no longer meet

Status: current.

**How it showed.** The restore of a backup from `ee25312` stopped with 23514 at a check whose rows met only a pattern's former values ([1230](1230-restore-rows-that-met-former-values.md)). One from `2f7de1f` could now do so at `date_part` ([1430](1430-date-part-rounds-as-postgresql-does.md)).

**The cause.** Those releases put the check into `CREATE TABLE`, before the rows.

**The fix.** At a 23514 the restore stores the check's statement in a table beside its marker, drops the check, and goes on loading. After the rows it adds all stored checks as `NOT VALID`, and only then drops that table. So an interruption at any step loses no constraint.

**The test.** `TestAnOlderBackupsCheckDoesNotStopItsRestore`.

**The cost.** The check comes back as `NOT VALID` without a message, as one of a newer backup does. The files are read again for each such check. A check that now raises an error on a row still stops the restore, as does one in the output of `pg_dump`.
