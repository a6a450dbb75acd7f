# Two indexes wait for the revision

Status: current.
Subject: Upgrades.

**The problem.** The migration of [1841](1841-rebuild-first-and-then-change-the-function.md) replaced each index when its own rebuild ended, and changed the functions after the last.
In between, lookups scanned the table, and a query could show duplicates under a unique index ([1864](1864-breaking-the-disks-and-the-upgrade.md)). An operator's `REINDEX` ran ahead in the same way.

**Options.** Only the last was built.

1. *Swap all indexes in the version that raises the revision.* A version is one transaction of etcd, with 128 operations and 1.5 MB, and each table is a write. So it fails for a large schema.
2. *Let each job wait before its swap.* The queue has 256 places, and the migration takes 16.
3. *Let each job wait before it validates,* where an index refuses nothing. The same limit. And after the revision, writes would wait for the validation.
4. *Swap at once, and keep the old index, marked.* Every kind of DDL, and the backup, would have to learn the mark.
5. *End the job before its swap.* Both indexes stay readable, and the new one still `Replaces` the old. DDL, foreign keys and the backup know that state from every `REINDEX`. Chosen.

The planner matches expressions, so the revision alone decides which of the two is read, for any number of tables. A second job then swaps the names and drops the old index.
The migration still keeps no record: a pair in the catalog says what is left to do. An operator's `REINDEX` now builds with the functions that statements call.
So does the migration at first, for an index of formats 3 or 4 that is invalid already, which may thus be built twice.

**Both indexes enforce.** We first meant to let only one judge in each version. But two versions are in use at once, and a node at either assumes that its index has no duplicate. So:

- After the revision, a write that only the old index refuses waits until that is dropped, a few versions later, and runs again. No other write waits, and no open transaction fails.
- Before it, a row that is a duplicate only by the corrected values gets 23505, with a hint. To admit it would leave the operator an invalid index to repair.
- `ON CONFLICT` takes its row only from the index that agrees with the statement. We had meant to leave the other out of the arbiters, but a commit that is refused by an index that is no arbiter is run again, without end.

**The cost.** A table with such a pair refuses other DDL until the slowest rebuild ends, as it did during its own, and its writes maintain both indexes. A rebuild that is cancelled or fails three times no longer holds the others.

`CREATE TABLE ... LIKE` copied both indexes of any `REINDEX`. It now copies one.
