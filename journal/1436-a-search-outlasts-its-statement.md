# A search for misplaced rows outlasts its statement

Status: current.

**How it showed.** An independent check upgraded a node from `2f7de1f`. It had 3 million rows, none misplaced, and a unique index on `(u, date_part('epoch', ts))`. With a `statement_timeout` of 200 ms, every insert got 57014, for good.

**The cause.** The scan of [1431](1431-older-constraints-go-by-corrected-values.md) took 1.4 s, and each statement began it anew.

**The fix.** The node keeps what an interrupted scan has yet to read, and the next write goes on from there. The parts need no common snapshot, since no row becomes misplaced any more.

**The test.** `TestASearchForMisplacedRowsOutlastsItsStatements`.

**The cost.** None beyond that of 1431: writes still wait, or time out, until one scan is complete. A statement adds to it only if it lasts for a round, which reads up to 32,768 rows of each shard.
