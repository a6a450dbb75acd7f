# A star over a join with column aliases is printed

Status: current.

**How it showed.** After [1462](1462-a-grouped-view-over-a-grown-table.md), an independent check found that `SELECT * FROM (t JOIN u USING (id)) j (q) GROUP BY 1, 2, 3, 4, 5` could not be printed once `t` had grown, nor could grouped views over nested joins with aliases. A restore leaves such a view out.

**The cause.** 1462 keeps more tables in `FROM`, and so brought more views to the case that [1432](1432-a-view-does-not-fail-a-backup.md) left open.

**The fix.** A join's aliases make room for the later columns since 1462, so a star over them can be spelled out. Inner joins are widened first. Repeated names matter only where a star stands for them.

**The tests.** `TestAStarOverAJoinWithColumnAliasesIsPrinted`, and three more cases of `TestViewsThatGroupByAKeyAreRestoredAfterTheirTablesGrow`. The tests that need a view that cannot be printed now join a system catalog.

**The cost.** None.
