# A reader of past definitions saw moved rows twice

Status: current.
Subject: The change feed (bug).

A reading of the code found this. A block copied a table's rows to an archive, and truncated or dropped the table. At a moment between its rows and its install, `past_definitions` showed them in both.

[3216](3216-the-feed-lacked-writes-before-a-truncate.md) refused such a moment only if the block had written the table that it took away. The reader now refuses every moment that a restore does.

The cost is that more such milliseconds are refused, for all tables. The error names the snapshots on either side.

Test: `TestNoPastSnapshotHasMovedRowsInBothTables`.
