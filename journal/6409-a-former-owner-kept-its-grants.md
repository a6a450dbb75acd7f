# A former owner kept its grants

Status: current.
Subject: Security and operations (bug).

**Found by** an independent check. After `OWNER TO`, the former owner still used a sequence, a schema and a database. So it did a routine.

**The cause.** Those keep their own grants, and `transfer` revoked only the role's.

**The fix.** Every `OWNER TO` goes through `transfer`, which knows each place ([6400](6400-a-view-or-code-acts-as-its-present-owner.md)).

**The test** is `TestNobodyGetsAnothersRights`.
