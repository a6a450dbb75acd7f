# A view that was loaded for a user read any table

Status: current.
Subject: Security and operations (bug).

**Found by** an independent check. After `CREATE VIEW` and `OWNER TO`, as in a dump, the owner read a table on which it had no privilege.

**The cause.** `View.Checked` was set once, from the view's maker.

**The fix.** Every view has its present owner's rights ([6400](6400-a-view-or-code-acts-as-its-present-owner.md)).

**The tests** are `TestNobodyGetsAnothersRights` and `TestTheViewsOfFormat7GetTheirOwnersRights`.
