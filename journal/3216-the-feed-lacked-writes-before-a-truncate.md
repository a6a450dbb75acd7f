# The feed lacked a transaction's writes before its TRUNCATE

Status: superseded by [4100](4100-the-feed-sends-writes.md).
Subject: The change feed (bug).

An independent check published everything but truncations, as for an archive. A block updated, deleted and inserted rows, and then truncated the table, dropped it or made it unlogged. Nothing arrived. PostgreSQL sends all three.

There were two causes. A commit left out its writes to an index that it was itself giving up, as no statement could read them. And a new definition is dated before its transaction's rows, so that those were rows of an unlogged table.

The commit now stores such rows, without index entries, in place of the checks that it made for them. `SET UNLOGGED` is dated after the rows.
To store them only for a published table would save work, but publications are not in the catalog, and one can be made at any time.

The cost is that those rows are written. At first they counted toward the transaction's limit, which failed a block that used to fit. [3340](3340-writes-between-an-alter-and-a-truncate.md) covers a block that has changed the table's columns before.

We were wrong that no statement can read them. An independent check did, with `past_definitions`, at a moment between the commit and the install of its DDL.
The history now marks such a commit, and those milliseconds are refused, as a restore refuses them. The mark comes with the install, so a reader has to wait for that ([3341](3341-a-past-reader-saw-a-commit-before-its-record.md)).

Tests: `TestWritesArriveWhoseTransactionThenTakesTheirTableAway` and `TestNoPastSnapshotHasTheMiddleOfABlockThatTruncates`.
