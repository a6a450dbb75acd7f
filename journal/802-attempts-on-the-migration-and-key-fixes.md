# Attempts to break the fixes for migrations and new keys

Status: current.

An independent check tried these on running clusters.

- **710, a copy in a block.** It broke in the ways of [800](800-a-copy-by-key-or-of-a-replaced-table.md) and [801](801-a-long-copy-before-the-ddl.md). It held for copies through a view, a cursor, a savepoint that was rolled back, and `TRUNCATE`;
  for writers that waited for a lock, wrote again afterwards, ran DDL, or wrote by a cascade; and for a split, a rewrite or garbage collection in between.
  For a minute, six writers and two migrating clients used one table on three nodes that were paused in turn, at all three levels. 223 migrations committed, and none of 1,947 acknowledged writes was lost.
  A block that discards two tables is checked from its first read of either, so it can get a needless 40001.
- **712, withheld tables.** No hang or error beside open and waiting writers, a deferred key, a dropped table or a job.
- **730, a waiting statement.** It held for reads through an index, joins, `DELETE` and moved rows, with a wider integer or string, a lost `NOT NULL` and a new enum label. Dropped and added columns gave no needless error.
- **731, a key added under an open block.** 472 random blocks left no orphan. Of the 419 that committed, 416 ended as if the key had always been there, and in two a statement had another outcome.
  In the last, a parent gave its key up before the foreign key existed, and another row took it. Its child kept the value, as it does if the foreign key is added after the commit.

711, 713, 714 and 732 to 737 were only read, or not looked at. No node was killed.
