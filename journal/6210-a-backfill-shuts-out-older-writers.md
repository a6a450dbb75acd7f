# A backfill shuts out the writers from before its ALTER TABLE

Status: current.
Subject: Migrations and DDL in blocks.

PostgreSQL's `ALTER TABLE` waits for open writers. Ours lets them follow the change, which is right only while nothing has relied on their end ([6211](6211-a-backfill-missed-an-open-transaction.md), [6212](6212-a-later-cascade-ran-for-an-open-deletion.md)).
The `ALTER` must not wait (A5), and a column that nobody fills should fail nobody.

## The rule

A table and its columns record the schema version of their last [harmful](6200-list-what-is-harmless.md) change. A write is a *sweep* if it scans such a table whole or copies a range of it, assigns a column that was added or renamed, or assigns one that was altered otherwise in more than a named row.
A sweep leaves a mark on a shard, once for each node and change, and runs again if such a writer has committed between its snapshot and the mark. A writer from before the change checks at its commit that no mark is newer than its first write, and otherwise gets 40001. `table/sweep.go` has the argument.

## Options

| Option | Verdict |
|---|---|
| Fail every writer that crosses a harmful change | Simple, but each `ADD COLUMN` would fail all blocks in flight. |
| The backfill waits for older writers | That is PostgreSQL's outcome. But every node must be asked, so a dead node or one idle transaction would stop all updates of the new column. |
| The writer scans for filled rows at its commit | A scan of the table for each block in flight, and it misses a backfill that has not committed. |
| Marks as tombstones, like those of foreign keys | We built this first. They are collected after the retention, a minute by default, and their checks expire with each leader and each new foreign key. Any older writer would have failed. |
| **Marks as keys of the gates' index, under the table's id** | Chosen. They last, pass a full disk, and need no change to the shards. |

We first let a node mark at once. But a node that still has the old version can then begin a writer after the mark, which is not left again. So we made the mark wait until every node had the change. A review found that a dead node then stalled ordinary writes for a lease, with their row locks held. Now a node marks at once, but remembers the mark only if every node had the change.

We also first left every mark before the sweep ran. Existing tests showed that this failed writers whose outcome had been right: one whose row the backfill waits for, one that only deletes, and a slow statement that comes to its rows after the backfill.
So an update or deletion of many rows marks once it has run, and the other two pass.

## Cost

- For two hours after a change, the first sweep on each node costs a read of etcd and a small commit, and needs the marks' shard. Until every node has the change, each sweep does. Other statements pay nothing.
- For that bound to be safe, a writer that crosses a change and has been open for an hour fails in any case. At first there was none, and each restart made updates of any once-added column depend on that shard.
- A writer that crosses a change commits on one more shard.
- A backfill runs twice if an older writer commits during it. If it cannot, as under a kept snapshot, it gets 40001.
- A statement that claims several rows of a queue by inserting them elsewhere counts as a copy.
- The planner may scan a small table whole for an ordinary condition, and that counts as a sweep.
- A few keys of about 30 bytes stay for each altered table, also after its drop.
- Nothing is recorded until the catalog's revision is format 8.

## What is left

A sweep that begins before the `ALTER` has returned can miss a writer on a node that lacks the change. A query that only reads leaves no mark, even in a function or a loop of a statement that copies its rows. Nor does a deletion by a range, or a copy of the rows with one value of a key, which looks like any lookup. Nor does a scan with a `LIMIT` of one row or of a table that the statement changes, which at first failed writers beside the pop of a queue. We then spared every `LIMIT`, and an independent check showed that a copy with a large one missed rows. A client that lists the rows in one transaction and updates them in others misses a writer that commits before the first update.

An untried lead for the function and the loop: let a nested query only note its whole scans, and take them as sweeps once the outer statement writes. To mark at the scan would let a report fail writers.

`TestAnOpenTransactionDoesNotSlipPastAMigration` crosses twenty migrations with an open insert, update and deletion, against PostgreSQL. See also `TestWhoGivesWayWhenAStragglerMeetsABackfill` and `TestACopyDoesNotCommitBehindABackfill`.
