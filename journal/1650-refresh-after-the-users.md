# A restore refreshed materialized views before it made the users

Status: current.

**How it showed.** A materialized view whose query named a user was left unpopulated, with an error.

**The fix.** A backup lists the refreshes after the users, their privileges and the owners. Only the users' attributes come later.

**Test.** `TestAMaterializedViewThatNamesAUserIsRestored`.

**The cost.** None. An earlier release's backup keeps its order, so refresh such a view after restoring one.
