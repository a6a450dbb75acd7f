# A user set what only a superuser may

Status: current.
Subject: Security and operations (bug).

**Found by** an independent check. `ALTER ROLE ... SET` took a user out of the log of statements, and a demoted session still moved to another database.

**The cause.** The settings tested the text of `is_superuser`, which is fixed at the login and is on in the defaults.

**The fix.** They ask for the session's and the current role as of now, and a stored setting is checked for its author, also at a `RESET` ([6400](6400-a-view-or-code-acts-as-its-present-owner.md)).

**The test** is `TestNobodyGetsAnothersRights`.
