# An import opened a SECURITY DEFINER function to everyone

Status: current.
Subject: Security and operations (bug).

**Found by** an independent check. A user with no grant called a function that the source had closed, and it ran as the superuser.

**The cause.** `--no-privileges` also drops each `REVOKE`, and a new routine is open to `PUBLIC`.

**The fix.** The import revokes in the transaction that makes the routine ([6400](6400-a-view-or-code-acts-as-its-present-owner.md)).

**The test** is `TestAnImportOpensNoRoutine`.
