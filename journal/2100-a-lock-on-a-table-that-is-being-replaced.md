# Lock under the schema that the statement runs in

Status: current.
Subject: Transactions, isolation and locks.

## The problem

Seed 1799432118047 of the simulation saw five rows arrive between two reads of a block that had altered their table, and so should have locked it.
We suspected the snapshot that advances ([1940](1940-advance-a-snapshot-at-its-first-read.md)), and then a lost tenure. Both guesses were wrong.
A `println` at each grant and each commit kept the seed's trace, and showed the block's lock on table 16777664 and the writes in table 16777699.

An earlier block had replaced the table by a copy, and its gateway was killed between the commit point and the install. **A commit's job outlives its locks.**
So the next `ALTER TABLE` got the old table's lock at once. It then waited for the reservation, in a loop that looked the name up again, but lay inside the one that locks.
`LOCK TABLE` had the same fault. So had a job that has not begun, such as the `TRUNCATE` of a lost session, which can run under anybody's lock.

## Options

| Option | Result |
|---|---|
| The job takes over its session's locks | Not built. Locks would need a second kind of owner, and a paused gateway can still submit its job after it has lost them. |
| A lock waits for the jobs that name its table | Not built. It costs a read of etcd for each lock, and misses the same late job. |
| **Each attempt of DDL locks, and runs in the very schema in which it has all its locks** | No retry can now come between the two. |
| **`LOCK TABLE` waits while its table is offline** | It then locks the new table, as PostgreSQL would. |
| **A block remembers what it has locked by name** | At each new version, its next statement checks that those tables have their names and their primary indexes, and otherwise gets 40001. |

The last is what makes it safe, whatever job has done it, a detached rewrite included. The two before it spare the client the error in the common case.
`TestALockIsNeverLeftOnATableThatALostSessionReplaces` has six cases, and all failed before.

## The other ways to lose a lock

These were read, and no fault was found. An ordinary statement locks again after it has waited for an offline table. A query that runs again gives back only the locks of its own first run,
and fails if any earlier one is lost. A block whose DDL relies on a lock always has a commit point, which checks it under the lease.
