# A REVOKE from the owner of a schema did nothing

Status: current.
Subject: Security and operations (bug).

**Found by** the random histories, against PostgreSQL. `REVOKE USAGE` from a schema's owner succeeded, and the owner still used the schema. So it was for a database and a routine.

**The cause.** An owner has every privilege, and only tables and sequences refused such a `REVOKE`.

**The fix.** All give 0A000 ([6400](6400-a-view-or-code-acts-as-its-present-owner.md)).

**The test** is `TestNobodyGetsAnothersRights`.
