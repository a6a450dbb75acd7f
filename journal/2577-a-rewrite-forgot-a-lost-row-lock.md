# A block's rewrite forgot that it had lost a row lock

Status: current. [2702](2702-row-locks-in-a-table-that-goes.md) fixes what it leaves open.
Subject: Migrations and DDL in blocks (bug).

**How it showed.** In an independent check a block updated a row and lost its lock in a stall. Another updated the row. The block then changed a column's type and committed, and the other's update was gone.

**The cause.** A rewrite inserts the block's own rows into the new primary index, so the commit expects nothing of the versions that they replaced.

**The fix.** Once the table is locked, and before the rewrite, the block asks the leaders whether it still has all its row locks. Otherwise it gets 40001.
To compare versions would not do: a deleted parent may have got a child, which leaves the parent as it was.

**It was too narrow.** A second check found that a table which the rival has emptied takes another path, and that `TRUNCATE` and `DROP TABLE` forget the locks too.
The commit now asks for every table that the block has replaced. A loss between that question and the commit still goes unnoticed.

**Test.** `TestABlockThatLostARowLockCannotReplaceItsTable`.

**The cost.** Any election between the write and that question fails such a block, with or without a rival.
