# `DROP INDEX` missed a name without a cast in an older view

Status: current.

**How it showed.** An independent check of [1500](1500-a-view-follows-a-regtype.md) made a view with `ARRAY['t'::regclass] && '{i}'` on `2f7de1f`, and upgraded. `DROP INDEX i` was refused in a block, but succeeded outside one, and the view then failed.

**The cause.** The check before the job had no functions with which to bind the view, and so did not bind it.

**The fix.** It has them, as every other drop does.

**The tests.** `TestAJobDoesNotDropAnIndexThatAnOlderViewNamesWithoutACast` calls the check itself. `TestDropIndexBindsAnOlderViewThatNamesItWithoutACast` runs the statement, which must give it the functions.

**The cost.** `DROP INDEX` binds each view that may have such a literal.
