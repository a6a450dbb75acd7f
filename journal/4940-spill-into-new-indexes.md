# Fill an empty table of any size by spilling into new, private indexes

Status: current.
Subject: The storage engine and bulk loads.

## The problem

A transaction's rows are buffered at its gateway, up to 64 MB. So `CREATE TABLE AS`, `REFRESH`, a plain dump and
`pgbench -i -s 10` failed with 54000, and a new user met that within minutes.

## The decision

If all of a table's rows are the transaction's own, a large insert gives the table new index ids in its private schema, and
stores the rows there in small ordinary commits, four at a time. The commit of DDL installs the ids. `table/spill.go` has the rules.

| Question | Options | Choice |
|---|---|---|
| Which ids? | The design spilled into the ids that the table had. The transaction's own locks there would stop its batches, `ROLLBACK TO` would have to fail, and the statement could meet its own rows. | New ids at the first spill. All three problems go, and an empty shared table needs no second path. A later insert appends if it safely can, and otherwise copies the table again, but only if it is large itself. |
| Who owns the ids meanwhile? | The design had a held job with hidden indexes in the catalog. That costs catalog versions, and splits must wait for it. | One key in etcd with the definitions and the gateway's tenure. Splits read it and go on. The owner removes the indexes when the gateway disowns the key or its tenure is revoked, and every commit checks the tenure. |
| When? | The design said at 2 to 32 MB. | At half of the room. A spill locks writers out and closes the table to older snapshots, which a statement that fits should not do. The lock is first asked for without waiting, so parallel loaders of one table do not deadlock. |
| How are entries counted? | A factor for each index is wrong by 100 times for a trigram index. | One row's entries are derived for each 8 KB of rows. |
| Foreign keys | The design kept the limit. Marks would not help, since a parent's remover cannot find the children. | Lock the parents, and validate the table at the statement's end. |

## Wrong guesses

- The design said that the feed already sends such a table. It does after `TRUNCATE`. But the making of a table leaves no
  record in the history, so the feed would have passed the rows while the table was unknown, and never sent them. The install now records an empty predecessor.
- We first let the feed send only the outcome of a table that spills and is then changed. An existing test of transcripts
  showed that this hides writes which are promised. Such a transaction gets 54000, as it did before.
- The loader first took its memory while the buffer still had the same rows, and got 53200 on a node of 128 MB.
- `alterShared` did renumber a definition that its edit already had, which left the old ids in the edit's map. The rebase
  that always followed hid that. It now renumbers a copy.

## What still has the limit

`ON CONFLICT`; a statement with several writes; a deferred unique constraint in a block; a table that a job is changing.
Above `READ COMMITTED` a block spills only when it is full, and then cannot read the table again: its snapshot lacks the rows.
The dead rows of earlier statements stay in the buffer, for `ROLLBACK TO`.

## Speed

These runs are **noisy**: both systems had the same four cores of a loaded machine, which tests were using too. They took
turns, each with three replicas and fsync, on 500,000 rows of 130 bytes. Ledgerline had six shards.

| Seconds, three runs | PostgreSQL 15 | Ledgerline |
|---|---|---|
| `COPY` into an empty table with a primary key | 1.5, 1.6, 1.2 | 3.7, 1.9, 1.9 |
| `CREATE TABLE AS` from that | 0.9, 0.8, 0.9 | 2.0, 1.4, 1.5 |

So the aim of PostgreSQL's time is missed, by 1.2 to 2.5 times. In a profile of a million rows the gateway took 5.0 s of CPU,
of which the statement's own goroutine had 2.2 s, and another node 1.9 s. Each replica writes its own SST files, a small one
for each batch. Larger batches, and files that are built once as in a backfill, have not been tried.
