# Advisory locks belong to a database

Status: current.
Subject: Transactions, isolation and locks.

**The problem.** All databases shared their advisory locks, and the manual said so. But migration tools and job queues use fixed keys. Two applications in two databases then took turns at best, and one whose `pg_try_advisory_lock` gave false skipped its work without an error.

**The difficulty** is the upgrade. A session on an upgraded node keeps its lock while the other nodes restart, and nodes learn of the new version at different times. Two sessions of one database must exclude each other all along.

| Option | Verdict |
|---|---|
| A queue in etcd for each database | A lock in the old queue would not be seen from the new one. Each request would have to wait in both for ever, or the upgrade for every holder. |
| The same, but the main database keeps the old queue | It has that fault for every other database. |
| The database in the record's value | An older node takes a claim that it does not know for an exclusive one, and the value changes with each upgrade of the mode. |
| **One queue, with the database at the end of a record's key** | Chosen. A record without one counts in every database. It is written until the cluster has format 7. |

**The trap.** A request to upgrade from shared to exclusive ignored all records behind the first exclusive request, since none of those can have been granted. That no longer follows: a request of one database holds back no sharer of another. An upgrade of an old record now ignores only the records that such a request meets, and a `try` checks that each of those requests is still there.

**The cost.** A request reads the records that all databases have for its key. A lock from before the upgrade keeps other databases out until it is released, as it did.

`pg_locks.database` was always 1. For an advisory lock it is now the database's OID, by which job queues look for their own locks.

**The tests** are `TestEachDatabaseHasItsOwnAdvisoryLocksThroughoutAnUpgrade`, and `TestRandomRequestsNeverShareAnExclusiveLock`, whose nodes now disagree about the version at random.
