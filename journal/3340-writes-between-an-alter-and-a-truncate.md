# The feed lacked writes between an ALTER TABLE and a TRUNCATE

Status: current.
Subject: Bugs that independent checks found.

An independent check found what [3216](3216-the-feed-lacked-writes-before-a-truncate.md) had left. A block added a column, wrote the table, and truncated or dropped it. Nothing arrived.
If the block had also written before the `ALTER TABLE`, all arrived, but without the new column.

The feed reads rows by the catalog's history, and that had only the definitions before and after the block.

The block now remembers each table's definition at its last write. If the columns differ from the published ones, the commit passes them on.
The history then has two records: the old definition up to the reservation, and this one up to the install. The feed needed no change.
The definition at the `TRUNCATE` would be simpler to find, but an update followed by `DROP COLUMN` would then lose a value that PostgreSQL sends.

The cost is a second record, and that such a block ends an increment even if it drops the new column again.

Test: `TestWritesBetweenAnAlterAndATruncateArriveWithTheirColumns`.

## What is left

REST
