# An earlier lock hid a missed write

Status: current.
Subject: Bugs that independent checks found.

An independent check copied a table, had another client insert, and dropped the table's child and then the table. The row was lost, where the last release gave 40001. The first drop had locked the parent, and [3106](3106-a-write-between-a-copy-and-its-drop.md) checked only what the discarding statement itself had locked.

The first statement that discards something of a locked table now checks it, if the block had used the table and written anything before the lock, whichever statement took that. This covers a rename and `LOCK TABLE`, also at `REPEATABLE READ`.

The cost is two scans, and 40001 also for a block that has copied again under its lock. A block that had written nothing before the lock is still not checked, nor one whose job has filled the rows, for the reasons in 3106. Nor is a read under an undone savepoint, if another statement than the discarding one took the lock.

Test: `TestAWriteComesAfterABlockThatWouldDiscardIt`.
