# The feed lacked writes between an ALTER TABLE and a TRUNCATE

Status: superseded by [4100](4100-the-feed-sends-writes.md).
Subject: The change feed (bug).

An independent check found what [3216](3216-the-feed-lacked-writes-before-a-truncate.md) had left. A block added a column, wrote the table, and truncated or dropped it. Nothing arrived.
If the block had also written before the `ALTER TABLE`, all arrived, but without the new column.

The feed reads rows by the catalog's history, and that had only the definitions before and after the block.

The block now remembers each table's definition at its last write. If the columns differ from the published ones, the commit passes them on.
The history then has two records: the old definition up to the reservation, and this one up to the install. The feed needed no change.
The definition at the `TRUNCATE` would be simpler to find, but an update followed by `DROP COLUMN` would then lose a value that PostgreSQL sends.

The cost is a second record, and that such a block ends an increment even if it drops the new column again.

Test: `TestWritesBetweenAnAlterAndATruncateArriveWithTheirColumns`.

## What is left

Writes that follow a rewrite, a first `TRUNCATE` or the table's making are in an index that no published version has. They are still left out if the block then takes the table away.

We tried to store them there, with that index in the second record. Three blocks with one such index then arrived whole. But a block that had also written before lost those writes: an update did not arrive, or came as an insertion.
All of a commit's rows have one timestamp, and the history has one definition of a table at a time. The feed also took the record for a rewrite, and nothing said how long the shards keep an index that was never published. We withdrew it.
A fix needs a list of indexes and definitions in the record, their retention, and a phase in the feed for each.

`TestKnownBugAWriteBetweenARewriteAndATruncateDoesNotArrive` shows it.
