# A setting, a count or an error brought a deleted row back

Status: superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks.

**How it showed.** A block altered a table and stored one of its values with `set_config`. Another deleted that row, and the block inserted it again from the setting ([1404](1404-three-limits-of-taint-are-bugs.md)).

**The cause.** An insert was tainted only if it read a table, or if the client had been sent rows.

**The fix.** Only a plain write now leaves later inserts untainted: one that copies every row which it reads, with no condition, join, aggregate or subquery, and gives no column to a volatile expression.
Any other statement that reads a table taints the later inserts into each table that the block has read. So does an error that a savepoint can undo.
Updates are not tainted by this, so the backfills that the attempt in 1404 failed still commit, and so does a seed after a plain copy.

**Tests.** `TestASettingBringsNoDeletedRowBack` and `TestNoHintLetsAClientBringADeletedRowBack`.

**The cost.** A block that alters a table, runs an `UPDATE ... WHERE` on it and then inserts a seed has the costs of [1401](1401-a-client-brought-a-deleted-row-back.md):
two scans at its commit, which fails beside any update or deletion in that table. No format has changed.

**Limits.** A plain copy still tells the client how many rows there were, how many of them met an `ON CONFLICT`, and that none raised an error. An insert that is decided by that alone is the seed which `TestAMigrationSeedsATableBesideADeletion` requires to commit.
What a client learns from the outcome of DDL is not followed. An update that finds its row by a setting is not checked for [a missed row](1551-a-backfill-missed-a-changed-row.md).
