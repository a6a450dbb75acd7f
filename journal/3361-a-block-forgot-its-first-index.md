# A block that had lost its lock forgot its first index

Status: current.
Subject: Index changes: schema leases, jobs and uniqueness (bug).

An independent check had a block lose its lock on a unique value, which a rival then took and gave up. A `REINDEX` followed, then any statement of the block, and then a new index in place of the rebuilt one. Both committed.

The statement left the search of the first index to the commit, whose leader looks there through the successor's `LockedAs` ([3020](3020-a-block-looks-in-each-index-that-it-leaves.md)). It forgot the index for good, although that holds only while the successor lasts.

The block now keeps the index on its list, and looks there as soon as its schema has no such successor. To look at once would be simpler, but would fail a load that is older than the retention, which the leader can often vouch for.

The cost is one more search in that case. Test: `TestABlockThatHasLostItsLockDoesNotForgetItsFirstIndex`.
