# A commit slipped past a search for misplaced rows

Status: current.

**How it showed.** An independent check committed a misplaced row ([1431](1431-older-constraints-go-by-corrected-values.md)) after another node had searched the table and found none. That node would then have admitted duplicates of it until its restart.
It did so in two ways: with a commit that was under way as the version rose, and with a block that wrote before the end of a unique build which had begun before the upgrade.

**The cause.** Only a statement refuses such a row, by the version and the schema that its node knows then. Nothing ordered its commit and another node's search.

**The fix.** Before its search, a node commits a key beside the index's gate. A commit whose statements may not have judged their rows requires that key to be absent. So the search sees its rows, or it gets 40001.

To wait until all older leases have ended would also order them, but would hold writes up for a lease period after each start.

**The tests.** `TestACommitCannotMisplaceARowAsTheVersionRises` and `TestABlockCannotMisplaceARowInAnIndexThatIsBuiltAcrossAnUpgrade`.

**The cost.** One more key for such an index, which is written only from version 5 on. Until then, a commit to its table may involve one more shard. A transaction that spans either moment can get 40001 although its rows are fit.
