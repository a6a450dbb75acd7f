# An expiry ran a user's trigger as the superuser

Status: current.
Subject: Security and operations (bug).

**Found by** an independent check. The administrator's trigger archived expired rows in a user's table, whose own trigger then read a table that was closed to that user.

**The cause.** `enterCodeOf` confined only the triggers of the job's own statement.

**The fix.** It confines at every depth, and `enterRoutine` covers defaults and views ([6400](6400-a-view-or-code-acts-as-its-present-owner.md)).

**The test** is `TestNobodyGetsAnothersRights`.
