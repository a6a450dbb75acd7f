# An upsert or a reinsert committed a replaced default

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check of [3364](3364-an-update-kept-a-replaced-default.md) found two more ways for an open block to commit a default that another had replaced and backfilled, or a NULL in a column that had got its first. One is `ON CONFLICT DO UPDATE SET v = EXCLUDED.v`, where the insert leaves `v` out. The other is a `DELETE` and an `INSERT` of one key.

The commit took every write that replaces a committed row for an update, and an update noted only the word `DEFAULT`.

The commit now follows a row's writes back, through changes of its key. If they begin with an insert, the row is checked as any inserted one is, also for a moved column. A row that an update has moved to a deleted key is not.

An upsert notes the default if the insert leaves the column out or says `DEFAULT` for it, the assignment reads that column of `EXCLUDED`, and the row changes to the proposed value.
The text alone would not do: `coalesce(t.v, EXCLUDED.v)` mostly stores no default. Nor would the value alone: `SET at = now()` equals a default of `now()`. A row that had the value before needs no note, since a backfill sees it and waits for its lock.

The cost is that of [3103](3103-an-open-insert-kept-a-replaced-default.md) and 3364, now for these writes too: a 40001 if no backfill follows, or if a reinserted row was given the old value by the client. A value that is only computed from a default, or stored in another column, counts as the client's own.

Test: `TestAnUpsertOrAReinsertDoesNotCommitAReplacedDefault`.
