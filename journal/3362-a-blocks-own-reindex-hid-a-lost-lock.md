# A block's own REINDEX hid a lost lock

Status: current.
Subject: Index changes: schema leases, jobs and uniqueness (bug).

An independent check had a block lose its lock on a unique value, which a rival then took and gave up. The block went on to rebuild or drop that index itself, and committed.

Its commit writes only to the new index, so no leader looked in the old one. The gateway did not look either. A comment said that `confirmReplaced` asks for losses, but that does so only for a replaced primary index.

The gateway now asks, and after a loss looks under all the block's values, as for an index that another has retired ([3020](3020-a-block-looks-in-each-index-that-it-leaves.md)).

The cost is a call to each shard with such a lock, at the commit of a block that retires a unique index of a table that it has used. After a loss, one that is older than the retention can get 40001 without a rival.

Test: `TestABlockThatHasLostItsLockLooksInAnIndexThatItRetires`.
