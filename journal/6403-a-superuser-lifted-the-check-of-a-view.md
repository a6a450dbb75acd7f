# A superuser lifted the check of a user's view

Status: current.
Subject: Security and operations (bug).

**Found by** an independent check. A user read a revoked table through its view, once a superuser had replaced that, or read it in a `SECURITY DEFINER` function or a `REFRESH`.

**The cause.** The replacement took `Checked` from its maker, and `authorize` returned at once for a superuser.

**The fix.** Every plan's views are checked ([6400](6400-a-view-or-code-acts-as-its-present-owner.md)).

**The test** is `TestNobodyGetsAnothersRights`.
