# Breaking the check of a block's reads

Status: current. An independent check of [journal 1394](1394-impossible-rows-after-a-lost-lock.md) found two bugs. [Journal 1540](1540-a-block-read-rows-that-a-newer-constraint-forbids.md) has since fixed the second, and [journal 1541](1541-a-block-takes-its-lost-locks-again.md) the first.

**A long block fails after a failover.** A block inserts a row, its leader fails, and it goes on inserting rows and reading each back by a unique value. The 512th query gets 40001, although it has no rival.
The loss is never forgotten, so each query compares all the block's keys, and the sum reaches the bound of journal 1390. This is new with journal 1394, which stays because a wrong answer is worse than an error that can be retried.
A fix could take the locks again when it first compares, and then forget the loss. The test is `TestKnownBugALongBlockThatReadsItsInsertsFailsAfterAFailover`.

**A block reads a duplicate in a newer unique index.** It inserts a value that another row has. A unique index is then built, which waits for no open transaction. The block reads both rows, and its commit gets 23505.
No lock was lost, so nothing is compared. A fix could check the block's earlier writes when a statement first sees the index. The test is `TestKnownBugABlockReadsItsDuplicateInANewerUniqueIndex`.

**What held.** A block of 3,000 inserts went on reading its rows, and committed, beside a split, an orderly stop of its leader, a unique build and a rewrite.
