# `CREATE TABLE AS` made a table that no restore could make

Status: current.

**How it showed.** An independent check ran `CREATE TABLE saved AS SELECT conrelid::regclass ...`. Backups then succeeded, but their restore stopped with 0A000 before it had loaded any table's rows.
So it did for `"char"`, `int2vector` and `void`.

**The cause.** No column of a table may have these types, but only a column's own definition was checked, and not one from a query or from `LIKE`.

**The fix.** All three are checked. Where such a column exists already, a backup defines it as `text`, which keeps what it printed.

**Test.** `TestAColumnOfASystemTypeDoesNotStopARestore`.

**The cost.** Such a `CREATE TABLE AS` now gets 0A000, and needs a cast to `text`. A view that needs the old type of such a column is left out of the restore (journal [1647](1647-a-view-of-a-column-that-became-text.md)).
For the backups of earlier releases, see journal [1646](1646-restoring-what-an-earlier-release-wrote.md).
