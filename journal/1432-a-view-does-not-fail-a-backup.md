# A view that cannot be printed does not fail a backup

Status: current. A neighbouring case is open: see the end.

**How it showed.** A view with `to_json(t)` and a `*` over `t JOIN generate_series(...) USING (id)` made every backup fail with 0A000, once `t` had gained a column ([737](737-a-whole-row-in-a-view.md)).

**The cause.** Such a star must be spelled out, and we did not know the columns of a function, of `VALUES`, or of a join with an alias. And one definition that could not be printed failed the list of all.

**The fix.** Those columns are now spelled out. Any view that still cannot be printed is listed as a draft, which begins with advice and so cannot run. A restore does everything else, and ends with an error that has the draft and the statements that needed it.

**The tests.** `TestAViewWithAWholeRowAndAFunctionDoesNotFailABackup`, nine more cases of `TestAViewWithAWholeRowIsPrintedAsItIsRead`, and `TestAViewThatCannotBePrintedStopsNeitherABackupNorItsRestore`.

**The cost.** The backup does not warn of a draft. The restore command of an earlier release stops at one, after the rows and the indexes.

**Open.** A join with a side whose names repeat, are those of a system catalog, or come from one of two `WITH` queries of one name, still gives a draft (`TestKnownBugAStarOverAJoinWithASystemCatalogCannotBePrinted`). Column aliases no longer do ([1467](1467-a-star-over-a-join-with-aliases.md)).
