# An array that starts at 0 stopped a restore

Status: current.

**How it showed.** An independent check of journal 1641 backed up a table that an earlier release had made from `indkey::int2[]`. Its restore failed with 22P02.

**The cause.** The column was defined as `text[]`, but its values print as `[0:1]={1,2}`, which no array accepts.

**The fix.** It is defined as `text`.

**Test.** `TestAnArrayThatStartsAtZeroDoesNotStopARestore`.

**Earlier backups.** An earlier release's backup calls the column `smallint[]`, like any other, so the corrections of journal 1646 cannot tell it from its definition. Only its rows show it.
So when `COPY` refuses such a value, the restore makes that column `text` and goes on (`TestAnEarlierBackupOfAnArrayThatStartsAtZeroIsRestored`).
