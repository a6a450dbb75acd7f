# An altered table ends a backup at once

Status: current.

**How it showed.** The tests of a backup beside `ALTER TABLE` each took two minutes. The backup copied the table again and again, and its error then said to run the same command again.

**The cause.** The refusal has no SQLSTATE, and so counted as a lost connection.

**The fix.** It is a permanent error.

**Test.** `TestABackupFailsIfColumnsChange`.

**The cost.** None.
