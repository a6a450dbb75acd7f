# An expiry ignored the database's search_path

Status: current.
Subject: Security and operations (bug).

**Found by** an independent check. A trigger did not find its archive, or wrote the expired rows to a user's namesake in `public`.

**The cause.** A job's session skips the stored settings.

**The fix.** The job records those that can change a value, apart from the time zone ([6400](6400-a-view-or-code-acts-as-its-present-owner.md)).

**The test** is `TestNobodyGetsAnothersRights`.
