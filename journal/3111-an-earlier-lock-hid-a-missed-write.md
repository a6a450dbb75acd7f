# An earlier lock hid a missed write

Status: superseded by [4150](4150-a-block-keeps-writers-out-of-what-it-discards.md).
Subject: Migrations and DDL in blocks (bug).

An independent check copied a table, had another client insert, and dropped the table's child and then the table. The row was lost, where the last release gave 40001. The first drop had locked the parent, and [3106](3106-a-write-between-a-copy-and-its-drop.md) checked only what the discarding statement itself had locked.

We tried a check at the first discard of any table that the block had used, with a write of its own, before the lock. It refused this case. But `TestAWriteComesBeforeABlockOrAfterIt` allows no 40001 where other DDL stands between a copy and its discard, so we took the check out again. [3300](3300-judge-a-copy-by-its-columns.md) has the fix, and its test.
