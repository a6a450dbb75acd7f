# A restore refreshed a user's view as the superuser

Status: current.
Subject: Security and operations (bug).

**Found by** an independent check. A restored materialized view had rows that its owner might not read, and got more with each `REFRESH`.

**The cause.** A backup carried `Checked` only for plain views.

**The fix.** `REFRESH` always runs as the owner, and the restore names a view that it could not fill ([6400](6400-a-view-or-code-acts-as-its-present-owner.md)).

**The test** is `TestARestoreRunsNoUsersCodeAsASuperuser`.
