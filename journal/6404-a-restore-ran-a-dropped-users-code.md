# A restore ran a dropped user's code as the superuser

Status: current.
Subject: Security and operations (bug).

**Found by** an independent check. The restored views, functions and triggers of a dropped user had the administrator's rights, and the restore itself called one.

**The cause.** The backup asked `OwnerOf`, which answers with the administrator.

**The fix.** It lists `pg_dropped_role` ([6400](6400-a-view-or-code-acts-as-its-present-owner.md)).

**The test** is `TestARestoreRunsNoUsersCodeAsASuperuser`.
