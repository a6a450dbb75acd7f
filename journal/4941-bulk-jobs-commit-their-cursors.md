# A bulk job's batch is the whole statement on one page of rows, and commits its cursor

Status: current.
Subject: Transactions, isolation and locks.

## The problem

An `UPDATE` or `DELETE` of a million rows got 54000. Batches from a client took 3 to 13 times as long as PostgreSQL's one
statement, raised the traffic's p99 tenfold, and could not make `n = n + 1` happen once. Nothing could expire rows. The fill of
a volatile default ran on the owner alone.

## The decision

A job has a task for each shard. The owner has each run on its leader's node, in turns of 300 ms (`change/tasks.go`). A batch
is the user's statement in a session of the node's own, whose scan gives only the task's next page (`table/batch.go`).
Its commit replaces the task's cursor, which lies on the same shard, and expects the version that it began from.

| Question | Options | Choice |
|---|---|---|
| How is a batch limited? | The design scanned for keys, and then ran the statement with `key = ANY(...)`. That reads each row twice, and cannot name a hidden row id. | Replace the source of the plan's locking scan. One read, one call for locks and a commit, all on one node. |
| Exactly once | Demand idempotence, as Spanner's partitioned DML does; or keep the cursor in etcd, which cannot commit with the rows. | The cursor is a key in the batch's commit. |
| A worker that outlives its job | If a missing cursor meant "begin", it would do the task again. | Only the owner makes cursors. It ends them before it reports the job as ended, so a cancelled job's count is exact. |
| A row that moves to a later key | The design visited whatever lies ahead of the cursor, so such a row was changed twice. | Pass over rows that are new under their key since the job began. Rows already carry that time. |
| A locked row | Waiting with other rows locked would make clients wait for a third party. | Lock with `SKIP LOCKED`, end the batch before the first that is skipped, and wait for that one alone. |
| Turns, or one call for a task | One call needs its own protocol for progress, pause and moved leaders. | Turns. The owner makes about 13 calls a second for each node. |

A default's fill uses the same tasks and turns. It can be repeated, so it stores no cursor.

Expiry is such a `DELETE` with a fixed `now()`. Each commit compares the table's policy under its schema lease, so no row
is deleted after `RESET` has returned. A bare number is refused as a `ttl`, since it would mean seconds.

## What an independent check found

The first version lost rows in three ways. A temporary table that hid a permanent one had the job empty the permanent one.
A job began although a later statement failed its transaction. And a `timestamp` that was written in Los Angeles looked eight
hours old. Now such a session is refused, a job waits for the commit, and a column without a zone gets the margin of the latest zone.
A stable function that read the table saw earlier batches, and is refused too.

## What it does not do

A job reads the primary index, whatever its condition, though only within the condition's range of keys. So expiry scans
its table once in each interval, on the leaders. Statement-level triggers fire for each batch.

## Speed

These runs are **noisy**, and are those of [4940](4940-spill-into-new-indexes.md): 500,000 rows, four cores shared with tests, and no traffic.

| Seconds, three runs | PostgreSQL 15, one statement | A job at the pace `auto` |
|---|---|---|
| `UPDATE t SET n = n + 1` | 3.1, 2.4, 2.2 | 11.2, 3.5, 6.9 |
| `DELETE FROM t` | 0.7, 0.5, 0.5 | 3.6, 3.2, 2.5 |

The aim of PostgreSQL's time is missed. Two causes are known, and neither has been dealt with:

- **The pace.** In turns, the update took 13.9 and 10.3 s at `auto`, and 4.8 and 5.2 s at `full`. The other work on the
  cores counts for the governor, and so do the job's own commits. A batch is also charged its elapsed time, with its wait for Raft.
- **A second read.** Half of a batch's own CPU is the call for locks, which reads each row from Pebble again. A leader that
  could tell that nothing in the page's span has been written since the snapshot would need no such read.

The harm to traffic has not been measured.
