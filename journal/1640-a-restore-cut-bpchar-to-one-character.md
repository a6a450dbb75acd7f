# A restore cut a `bpchar` column to one character

Status: current.

**How it showed.** An independent check restored a table with a `bpchar` column, which `CREATE TABLE AS` also makes from a `UNION` of two lengths of `char(n)`.
The column came back as `character(1)`. A longer value stopped the whole restore with 22001. Trailing blanks were silently dropped, and an empty string became a blank.

**The cause.** The table's definition named the type as error messages do, `character`, which in a statement means `character(1)`.

**The fix.** It says `bpchar`. The backups that exist already can be restored too: every release has written `character(1)` with its length, so the restore reads a bare `character` as `bpchar`.

**Tests.** `TestACharColumnWithoutALengthIsRestored`, `TestABareCharacterOfAnEarlierBackupIsBpchar`, `TestAnEarlierBackupOfABpcharColumnIsRestored`.

**The cost.** None. A table that an earlier release has restored keeps the wrong type.
