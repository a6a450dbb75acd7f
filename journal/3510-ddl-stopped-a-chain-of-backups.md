# One DROP COLUMN stopped a chain of backups

Status: current.
Subject: Backups, restores and undo (bug).

An independent check ran `backup --incremental` beside migrations. A full backup failed with "cached plan must not change result type", and so did every later run, with another error, until its files were removed.

## The causes

1. A `COPY t TO STDOUT` is planned before it starts. If the columns changed in between, as while it waited for a migration's lock, it got the 0A000 of a prepared statement. But its client had been told of no column yet. `ADD COLUMN` and `RENAME COLUMN` did the same.
2. DDL may fail a backup (B1). But the plan of the failed one stayed, and each later run resumed it.
3. Of twenty kinds of DDL that we tried beside a backup, one more gave an error that was not taken as final: an index that takes a dropped table's name (42809).

## The fix

A `COPY TO` of text or CSV that has sent nothing takes the new columns. The backup's check of the layout then judges, as for a `COPY` that begins later. A binary one still gets the error, since its client may have looked up the types.

An incremental run whose full backup cannot be finished removes the files that its plan lists, and the plan last. The run fails, and the next takes a new snapshot.

It does not do so in a bucket. Nothing locks one, so a run could delete the parts of another that is about to write its manifest. A plain backup keeps its files too, as it always has. Both errors say what to remove.
We thought of closing the failed link with an empty increment, which deletes nothing and so would suit a bucket. It cannot help the first link, or one whose changes are gone, and we did not build it.

There is no cost. Our first guess was pgx's cache of statements, but the backup sends its `COPY` as a simple query.

Tests: `TestACopyToHasTheColumnsThatItsTableGetsBeforeItStarts`, `TestAChainGoesOnAfterDDLHasFailedItsFullBackup`.
