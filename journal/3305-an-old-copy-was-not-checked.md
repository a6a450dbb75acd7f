# An old copy was not checked after a fill

Status: superseded by [4150](4150-a-block-keeps-writers-out-of-what-it-discards.md).
Subject: Migrations and DDL in blocks (bug).

**How it showed.** In an independent check of [3300](3300-judge-a-copy-by-its-columns.md) a block copied a table, and another client updated it. After 100 s the block added a column with a volatile default, dropped the table and committed. The update was lost.

**The cause.** After a fill the check compares the rows with those at the time of the read. Past the retention that gets 72000, which was ignored.

**The fix.** It now gives 40001, with the hint to lock first.

**The cost.** Such a block fails even if nobody has written, and a retry that takes as long fails again.

**What stays.** Without a fill, inserts and updates show by their times, and only a delete is missed past the retention ([3106](3106-a-write-between-a-copy-and-its-drop.md)). To refuse there too would fail every copy and drop of a quiet table that takes over a minute. `TestKnownBugAnOldCopyKeepsADeletedRow` shows it.

**The test** is `TestACopyThatIsTooOldToCompareIsRefused`. Its first form waited until an old snapshot could not be imported. That is too soon, since the shards still answer then.
