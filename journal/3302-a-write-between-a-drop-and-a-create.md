# A write between a DROP and a CREATE is still dropped

Status: superseded by [4150](4150-a-block-keeps-writers-out-of-what-it-discards.md).
Subject: Migrations and DDL in blocks (bug).

An independent check had a write confirmed between a block's `DROP TABLE` and its `CREATE TABLE` ([3100](3100-a-blocks-truncate-locks-its-table.md)). It comes before the block, and goes with the old table. So does a write to a column that the block drops and adds again.

At the `DROP`, the node cannot know that the name will return. So either every drop in a block keeps writers out, or the block fails later. We built both, and ran each once on one node of a busy machine, with a table of 500,000 rows.

| The longest wait of | Today | A lock at each drop | A check at the name's return |
|---|---|---|---|
| a delete from a parent, beside the drop of its child and a build | under 0.01 s | 0.24 s | under 0.01 s |
| an update, beside a column that is dropped, added and indexed | 0.01 s | 0.27 s | 0.25 s |
| a read, beside `DROP TABLE` and `CREATE TABLE` | 0.02 s | 0.02 s | 0.14 s |

Both kept the write to the table: the lock made it wait, and the check gave the block 40001. But each long wait above lasts for a build or a scan, and so grows with the table.

- The lock also makes `BEGIN; DROP TABLE t; COMMIT`, which is what many drivers send, wait for every open reader. It breaks A5 for all drops.
- The check must scan the old table under the lock, since a shard keeps no log of changes unless someone holds it. So every swap of a large table would stop its readers, although nobody writes it. It also failed 1 block of 20 beside 100 inserts a second. To scan before the lock widens the gap that is to be closed. To scan under a weaker lock deadlocks with a block that reads and then writes.
- For a column, both must lock the table until the `COMMIT`, through any build.

We kept neither. They hold up plain migrations, for a write that PostgreSQL too would have dropped had it come a moment earlier. A time of the last write for each index, kept by the shards, would make the check of a table cheap. We have not tried that.

Test: `TestKnownBugABlockIsOvertakenByWhatWouldWaitForIt`.
