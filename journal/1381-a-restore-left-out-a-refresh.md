# A restore's list of statements to run lacked a `REFRESH`

Status: current.

**How it showed.** A restore leaves out a view that this release refuses, and lists the statements to run ([1310](1310-attempts-on-the-last-small-fixes.md)). An independent check ran them, and a materialized view stayed unpopulated.

**The cause.** The failed `REFRESH` was reported by the view's name, as for a query that fails.

**The fix.** It is listed like any other statement that needed the view.

**The test.** `TestAViewThatIsNowRefusedDoesNotStopARestore` now expects it too.

**The cost.** None.
