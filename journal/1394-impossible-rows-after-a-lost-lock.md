# A block that had lost a lock read two rows with one unique value

Status: current. It completes [journal 1393](1393-false-errors-after-a-lost-lock-on-a-free-key.md).

**How it showed.** A block inserted a unique value. The leader failed, and another committed the same value. The block's next query returned both rows.
In the same way a block saw its own version of a row beside the rest of a transaction that had changed that row.

**The cause.** Under `READ COMMITTED` each statement has a new snapshot, and only the locks keep that consistent with the block's writes. They were confirmed before an error and at the commit, but not before a result.

**The fix.** A statement that has read one of its block's writes, and anything else, makes the check of journals 1390 and 1393 before it goes on. It asks whether the block still has its locks, and if not, compares its rows and keys. A clash is 40001.
Once for each statement is enough, since whoever gets a lock after that commits after the snapshot. A transaction that keeps one snapshot took it before its locks, and needs no check.

The lookup of keys saw only their newest state, and so missed a rival's row that the snapshot has, but that is gone. A deletion since the snapshot now counts as a clash.

**Not taken.** To compare only once the node knows of a loss would cost nothing. But only a request for locks tells it, and a query sends none.

**The tests.** `TestABlockThatLostALockReadsNoImpossibleRows` and `TestABlockThatLostALockReadsNoDuplicateThatIsGone` fail without the fix. `TestABlockThatLostALockReadsOnWithoutARival` checks that a failover alone fails nothing.

**The cost.** Such a statement sends one more request to each shard on which its block has locks, all at once, and gets 57P03 if one of those is down. The time was not measured.
A statement that reads one row by its primary key, or none of the block's writes, pays nothing.
After a loss, each such statement reads all the block's rows and keys again, which counts towards the bound of journal 1390. So a large block can get 40001 after a failover although it has no rival.

**Not changed.** Blocks are not told of lost locks before format version 3. And a statement that reads none of its block's writes is not checked: it shows a state that was committed, which may include the rival's row.
