# Check all objects before multi-object DDL, and let old snapshots read new tables

Status: current, but its last section's two needless errors are gone; see [232](232-validate-a-dropped-index-against-the-rows.md).

[89](089-refuse-snapshots-from-before-truncate.md) left three differences between an index and its table
that were only inferred to be the client's fault. This entry repeats that trial, and then looks for
bugs like those of [88](088-no-pushdown-if-returning-can-fail.md) and 89.

## Index against table, again

The new client opens one raw connection for each transaction, and drops both at any error. In it, at
`REPEATABLE READ`, it reads through each index and then scans the table. Each side records
`ledgerline.snapshot()`, and an `EXPLAIN` before and after. A comparison counts only if those show
the index on one side and the table on the other.

Six indexes were built and dropped at once, on a few hundred rows: partial, on an expression,
descending, covering, routed and unique. Writers changed primary keys, and ran `COPY`. The retention
was one second. All figures are measured.

| Run | Comparisons | Differed |
|---|---|---|
| Control: `READ COMMITTED` | 2,264 | most, and the snapshot was seen to move |
| Control: faults `table.skip-delete-only` and `backfill.late-timestamp` | 3,710 | most |
| Three clusters, five minutes each | 99,018 | 0 |

The real runs had 427 builds, 1,462 `COPY`s that began during one, 24 kills, 23 pauses, and 22 restarts
from a disk that was 8 to 12 seconds old. The snapshot never moved. The earlier three cannot be replayed,
but nothing like them came back. The program was thrown away.

Two things were not checked. That collection had passed each old disk follows only from its age.
And all three clusters gave 57P03 for the same 40 seconds or so, while the machine's load was above 500.
They recovered alone. Starvation is a guess.

## `TRUNCATE a, b` emptied a and refused b

Each object is a job of its own, and only a missing name was looked for first. With a build on `b`,
the statement gave 55006 after `a` had lost its rows. `DROP TABLE` and `DROP INDEX` did likewise.

Now every object is checked before the first job. A fault or a race can still stop the statement half
way. Then the error is 40003, and says how far it got. One job for all the objects would be atomic, but
every job's record and steps assume one object. No test had named a good object before a refused one.

## `EXPLAIN ANALYZE` failed after its commit

A write by key committed at its shard. The plan's lines were then charged to the node's memory, and
could get 53200. Under `EXPLAIN ANALYZE` a write now takes the general path, so the time shown is that
path's. Fix 88 had looked only at `RETURNING`.

## A new table refused an old snapshot

Fix 89 gave 40001 for any table newer than the snapshot, where PostgreSQL shows it empty. The danger is
only a name that had other rows at the snapshot, and that takes a `DROP TABLE` since.

| Option | Against |
|---|---|
| Remember each dropped name until the GC safe point passes it | A list in the catalog, to bound and to clean up. |
| Remember the time of the last drop (chosen) | The drop of an unrelated table, between the snapshot and the `CREATE`, still gives 40001. |

No index change can cause that error: it rests on the primary index, which only `CREATE TABLE` and
`TRUNCATE` give a start time. A test now holds a snapshot through a drop, a build and an `ALTER INDEX`.

One 40001 does involve an index change, and stays. A `SERIALIZABLE` writer that read through an index
since dropped counts as having read the whole table, so any other write to it conflicts.
[SQL.md](../docs/SQL.md) said so already; OPERATIONS.md said "never", and is corrected.

Both needless errors have since gone. The catalog keeps the last 1,024 dropped names, and [232](232-validate-a-dropped-index-against-the-rows.md) deals with the dropped index.
