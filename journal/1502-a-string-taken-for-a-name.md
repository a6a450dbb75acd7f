# A view's string was taken for a name in the view under it

Status: current.

**How it showed.** An independent check of [1500](1500-a-view-follows-a-regtype.md) put `SELECT 'e' AS plain FROM below` over `SELECT 'e'::regtype`, and renamed the enum. The plain string became the new name.

**The cause.** A literal is known by its location and its text, and the binder also reported those of the views that it expanded. Two that agreed in both were taken for one. `CREATE VIEW` could do the same, also with a `timestamptz`.

**The fix.** The binder reports no literal of a view that it expands.

**The test.** `TestAStringIsNotTakenForTheNameAtItsPlaceInAnotherView`.

**The cost.** None.
