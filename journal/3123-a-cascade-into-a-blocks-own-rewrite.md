# A cascade into a block's own rewrite always failed

Status: current.
Subject: Migrations and DDL in blocks (bug).

**How it showed.** In an independent check a `REPEATABLE READ` block rewrote a child table and deleted a parent. It got 40001 on every try, with no rival.

**The cause.** The copy's rows are newer than the snapshot. `takeOverCopy` made them the block's own only for the tables that the statement names.

**The fix.** It also does so for those that a foreign key's action may write.

**The cost.** The child's rows then count toward the block's size, even if the action finds none.

**The test** is `TestABlockCascadesIntoATableThatItHasRewritten`.
