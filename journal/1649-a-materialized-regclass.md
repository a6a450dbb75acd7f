# A `regclass` in a materialized view kept its old name

Status: current.

**How it showed.** After `ALTER TABLE t RENAME`, a materialized view of `'t'::regclass` still printed `t`.

**The cause.** Such a value is stored with its name, and nothing looked it up again.

**The fix.** A materialized view with such a column is read through a projection that looks each value up by its OID. Refusing the column would have kept existing backups from being restored whole.

**Test.** `TestAMaterializedRegclassFollowsARename`.

**The cost.** One lookup for each value, and an index on such a column no longer serves a condition. A user who could not see the object got its number, until [journal 1654](1654-a-materialized-name-became-a-number.md).

**What remains.** A table that an earlier release's `CREATE TABLE AS` gave such a column keeps the names, as its backup does (`TestKnownBugARegclassInAnEarlierTableKeepsItsOldName`).
