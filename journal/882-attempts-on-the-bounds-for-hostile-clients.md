# Attempts on the bounds for hostile clients

Status: current.

An independent check tried to break the fixes of journals 501 and 674 to 678.

**A savepoint kept a copy of the catalog, uncharged** ([journal 675](675-charge-savepoints.md)). Each DDL statement in a block makes a new private schema, and a savepoint keeps the one before it alive.
With 1,000 tables, 4,000 pairs of `ALTER TABLE` and `SAVEPOINT` took a node of 256 MB to 880 MB. A savepoint is now charged for its private schema, and for what `SET CONSTRAINTS` has set, if they differ from those of the savepoint before it.
The test is `TestWhatSessionsKeepIsCharged/savepoints_after_DDL`. The cost is that such a block gets 53200 once the pool is spent, unless it releases its savepoints.

What held:

- **Planning.** `BETWEEN`s that share their left side, nested 12 to 40 deep beside a partial index, were answered or refused within 40 ms. A proof that gives up only loses an index.
- **A wait without the time,** by reading. A commit reports that error as an unknown outcome. A schema lease, and the advisory locks after such a commit, are kept until the wait has succeeded.
- **Index entries,** by reading. A commit that weighs more than the whole quota is let in alone, and does not wait for ever.
- **A joiner's shortcut,** by reading. It answers only that the member is still replaying, and only while etcd's commit index is behind.
- **Stalled clients,** by reading only.
