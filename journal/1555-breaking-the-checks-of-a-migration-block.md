# Breaking the checks of a migration block

Status: current. The cases below are open, except where the table names a fix.

An independent check attacked [1550](1550-a-block-watches-the-columns-it-has-added.md), [1551](1551-a-backfill-missed-a-changed-row.md) and [1552](1552-a-hint-brought-a-deleted-row-back.md), and ran the same blocks on `4942465`.
It led to [1553](1553-a-commit-mistook-what-it-assigned.md) and [1554](1554-the-last-statement-of-a-query.md).

**What held.** With no other writer, about 500 random blocks on three nodes failed no more often than before. They mixed jobs, failed jobs under savepoints, cascades, truncations and new keys.
A block on 270,000 rows committed too, as did one with 300 new tables and 40 jobs. A block without DDL was not affected.

**Lost writes and wrong results that stay.** `4942465` has them all. The results of PostgreSQL are inferred from its locks.

| Case | Test |
|---|---|
| A `TRUNCATE` or a `DROP` discards what another has written to the block's new column or table, unless the block has read that table. | Fixed in [1660](1660-a-block-discarded-what-it-had-added.md) |
| A column that a detached job adds is not watched. | Fixed in [1662](1662-the-column-of-a-detached-job.md) |
| An inserted value counts as a default, though the block made it the default only later. | Fixed in [1663](1663-a-value-that-later-became-the-default.md) |
| An update that finds its row by a setting misses it after a change of its key. | `TestKnownBugAnUpdateMissesTheRowThatASettingNames` |
| A count of conflicts, or DDL that fails, tells the client of a row, which it inserts again after another has deleted it. | `TestKnownBugAPlainCopyOrFailedDDLBringsADeletedRowBack` |

This check tried no fix. The first needs a check while the table is offline, and the third the time of each default. To taint more for the last two would fail the backfills and seeds that 1552 keeps.

**A failure without a rival.** A block updates a row by its key, waits for longer than `--retention`, alters the table and inserts. Since 1552 it gets 72000
(`TestKnownBugASeedFailsIfItsFirstReadIsOlderThanTheRetention`). A tainted backfill after so old a read gets it too: beside any insert since 1551, and after a fill or a rewrite as before.
To let such a commit pass would bring those bugs back for it.

**The stated costs are real.** Each of these blocks commits on `4942465`, and now fails with nothing lost, beside a client that does not know the new column:

- `ADD n; SELECT count(*) FROM t; UPDATE t SET n = v * 2`, beside an update of `v`.
- A backfill by the client, row by row, beside one insert and one deletion.
- `ADD n; UPDATE ... WHERE; INSERT`, beside any update.
- `ADD n DEFAULT now()`, a job and a backfill, beside an insert.
- A backfill in two parts with a job between them, beside an insert before the first.
