# A unique value that is taken is locked by its row

Status: current.

An independent check found five ways in which unique keys behaved otherwise than in PostgreSQL.

- **An insert was refused for a value that an open transaction had given up.** Giving a value up locks only the row. An insert that meets an entry now waits for the row's lock and looks again, in the statement or, if it is a transaction by itself, at the commit.
- **Two transactions deadlocked over one row.** An upsert held the value's lock while it waited for the row, whose holder then wanted the value. A value is now locked only while it is free (the lock mode `IfFree`, new in format version 3).
- **`SERIALIZABLE` saw a key both free and taken.** It got 23505 for a key that it had read as absent, and could commit after inserting and deleting a key that it had read as present. Both now give 40001 at the statement.
- **A build alone failed a `SERIALIZABLE` transaction.** The lock on a value counted as a read of the index, whose backfilled entries are newer than the snapshot. In such an index it no longer counts. The row that has the value is locked, and that is a read.
- **A dropped index still decided.** A statement that began before the drop read the newest entries, which nobody maintained. An entry now counts only if its row has the value. And `ON CONFLICT` makes sure, after it has found a value free,
  that every node was still adding entries. If not, the statement runs again under the new schema.

**Tests.** The last scripts of `locking.txt` and `anomalies.txt` in `test/txn/testdata`, `TestABuildAloneFailsNoSerializableTransaction` and `TestAnIndexThatIsDroppedUnderAStatementDecidesNothing`.

**The cost.** A duplicate in a secondary index takes one or two more round trips, waits for whoever has locked the other row, and leaves that row locked if a savepoint rescues the transaction. A batch of upserts takes one more round trip.
While its index is write-only on the way down, an upsert that inserts reads the catalog's version from etcd.
