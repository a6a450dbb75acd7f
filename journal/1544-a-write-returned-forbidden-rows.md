# A write returned rows that a newer constraint forbids

Status: current. It fixes what [journal 1542](1542-breaking-the-check-of-newer-constraints.md) left open.

**How it showed.** A block's upsert returned its own duplicate in a newer unique index. Its `UPDATE` returned an orphan under a newer foreign key.

**The cause.** A statement checks only the values that it changes. Neither of these reads its rows in a way that [journal 1540](1540-a-block-read-rows-that-a-newer-constraint-forbids.md) checks.

**The fix.** A write that returns rows ends with a check of the rows that it has written, unchanged values included, against the unique indexes and foreign keys that are newer than the block's writes.
It does not check the block's other rows, so the block can still put them right one by one.

**The tests.** `TestAWriteReturnsNoRowsThatANewerConstraintForbids` has the known bug's workload, and a case more. `TestABlockPutsItsRowsRightOneByOneWithReturning` passes before and after.

**The cost.** In a block that is older than such a constraint, each write with `RETURNING` locks its values, and looks its parents up, once more. Until [journal 1546](1546-an-index-change-failed-a-write-with-returning.md), it got 40001 if another had given up one of those values since its snapshot.
One that leaves its row in violation fails, even if a later statement or the key's action would have put that right.

**Not checked, on purpose.** A write that removes a violation still finds the row, counts it, and as a `DELETE` returns it. So does PostgreSQL's, where the constraint waits for the block.
