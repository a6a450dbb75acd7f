# Debezium skipped changes after a restart

Status: current.
Subject: The change feed (bug).

**Found by** two independent checks (C1). With twelve blocks on one row, two changes of a transaction shared an LSN, and a Debezium that stopped between them lost the second.
Beside a transaction of 30,000 rows, another shard's commit had the LSN of one of those, and a Debezium that stopped after that commit lost 23,545 rows.

**The cause.** A shard put commits 1 ns apart, and the feed counted changes down from a commit with no regard to other shards.

**The fix and the tests** are those of [6303](6303-commits-lie-on-a-grid-and-leave-room.md).
