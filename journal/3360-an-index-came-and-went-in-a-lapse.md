# An index came and went while a block's node had no lease

Status: current.
Subject: Index changes: schema leases, jobs and uniqueness (bug).

**How it showed.** A reading of [3020](3020-a-block-looks-in-each-index-that-it-leaves.md) suspected it, and an independent check found it too. A block takes a unique value, and its node loses its lease. Meanwhile a rival takes the value and gives it up.
Both committed if the rival came between a rewrite and a `REINDEX`, or between a replacement and a rewrite. After a pause, which also loses the lock, two `REINDEX`es were enough.

**The cause.** A node without a lease skips versions, and never learns of the index that has the rival's trace. 3020 allowed for that, but made two exceptions: a rewrite, and a successor that shares its locks.

**The fix** removes both. If a successor was made wholly among the skipped versions, a block that has taken a value in the old index gets 40001.

**Weighed by argument.** We wanted to spare a single rewrite, whose indexes have the primary's `ReadableAt`. But that says nothing of a replacement before it. To spare a single `REINDEX` under locks that were kept would miss a routing that changed and changed back.
An index that is gone without a successor still fails nobody, even if another stood between. A rival could as well have come just after the drop.

**A rival that lags is ruled out.** The fear was one that commits under the previous version, just after the block has looked in the retired index. But an index counts as retired only when it is no longer write-only, and its successor was published by then.
So a node one version behind has both in force, and leaves its trace in the successor, where the commit looks. A rewrite takes the table offline first, so nobody commits behind it.
`TestABlockFindsARivalThatIsAVersionBehind` forces that order for a `REINDEX` and for a swap in one transaction. It passed before the fix too.

**Two wrong tests.** A rewrite of another column keeps the index, and a block that reads its own rows locks their values again. Each time the rival rightly waited.

**Test.** `TestABlockDoesNotMissAnIndexThatCameAndWentInALapse`.

**The cost.** Such a block gets 40001 without a rival too, after one `REINDEX` or one rewrite of the index within the lapse.
