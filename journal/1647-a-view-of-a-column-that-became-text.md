# A view of a column that had become `text` stopped a restore

Status: current.

**How it showed.** A view joined a `regclass` column to `pg_class`. The restore made that column `text`, and stopped at the view with 42883, before the other views and the users.

**The fix.** Such a view is left out and listed at the end, like one that this release refuses.

**Test.** `TestAViewThatNeedsASystemTypeDoesNotStopARestore`.

**The cost.** None.
