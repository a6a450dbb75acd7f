# Breaking what a block remembers

Status: current. Since [1610](1610-half-an-alter-table.md), no drop is postponed and no column keeps old values.

An independent check of [1140](1140-a-block-forgot-what-it-had-altered.md) ran random migrations of further shapes beside a writer, here and on PostgreSQL. It also ran 136 everyday ones, and compared those that failed with the last release.

**How it showed, and the causes.**

- `CREATE INDEX`, a read, a pause longer than `--retention` and a `DELETE` got 72000 with no writer at all. The commit now looks back at the read, but after a job the transaction had no DDL, so nothing held garbage collection back.
- A block dropped a foreign key, its column or its table, or changed that column's type. It then copied the parent and overwrote another's newer row. PostgreSQL locks the parent for all four.
- `TYPE numeric(9, 2) USING v::numeric(2, -1)` counted as keeping the values, and rounded a row that the copy had missed.

**The fix.** A block that has altered anything keeps its reads. The parent counts as altered. An explicit cast to another precision than the column's discards the values.

**Tests.** `TestAMigrationKeepsWhatItReadsAfterAJob`, `TestAMigrationThatChangesAReferenceLosesNoWriteToItsParent`, and "a cast that rounds" in `TestAMigrationRemembersWhatItHasAltered`.

**The cost.** Such a block holds garbage collection back until it ends. The parent and the cast have the costs of 1140.

**What held.** With writers only on another table, none of the everyday migrations failed for a new reason or left a `former_column_N`. They were backfills, conversions with `USING`, replacements of an enum, deletions of duplicates, and copies before a drop.
A block with no DDL takes none of the new paths.

**What stays, as a cost of 1140.**

- If a block has read or updated a table and then converts a column with a function, or with a cast to `varchar(n)`, any write to that table since the read fails it with 40001. The conversion is committed by then, and `former_column_N` stays.
- A block that reads a table, waits longer than `--retention` before its first DDL, alters the table and deletes from it gets 72000.
