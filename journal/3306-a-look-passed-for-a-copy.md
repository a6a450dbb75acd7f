# A look at no rows passed for a copy

Status: superseded by [4150](4150-a-block-keeps-writers-out-of-what-it-discards.md).
Subject: Migrations and DDL in blocks (bug).

**How it showed.** An independent check of [3300](3300-judge-a-copy-by-its-columns.md) found it both ways. Under the lock, `LIMIT 0` or `EXPLAIN` hid a stale copy. Before the lock, `LIMIT 0`, `WHERE 1 = 0` or a cleanup such as `DELETE ... WHERE v IS NULL` gave a migration a needless 40001.

**The cause.** A scan noted its columns when it was opened, and a write's condition counted as a copy.

**The fix.** A scan notes them when it is first asked for rows, and counts as one of all rows only once it has ended. An `UPDATE` or `DELETE` that returns and calls nothing copies a column only if it assigns another. A partial index's predicate now counts like a filter; before, the outcome depended on the index.

**What stays.** The node sees reads and writes, but not which value went where. So a catch-up by an anti-join passes for a new copy, although it misses updates. A stored `count(*)` has no column to go stale. We did not make it a read of all columns, which would fail a block that counts, locks, and copies some rows. A write in `WITH` counts as a read of all columns. Each would need a special case of its own, so the manual now says that only `LOCK TABLE` is safe.

**The tests.** `TestAWriteComesAfterABlockThatWouldDiscardIt`, and `TestKnownBugABlockIsOvertakenByWhatWouldWaitForIt` for what stays.
