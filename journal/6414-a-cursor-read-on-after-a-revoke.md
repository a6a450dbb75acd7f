# A cursor read on after a REVOKE

Status: current.
Subject: Security and operations (bug).

**Found by** an independent check. `FETCH` read rows from the shards after the `REVOKE` had returned.

**The cause.** The query was authorized only at `DECLARE`.

**The fix.** `confirmPortal` checks its plan again, also for a suspended portal and at the commit of a cursor `WITH HOLD` ([6400](6400-a-view-or-code-acts-as-its-present-owner.md)).

**The test** is `TestNobodyGetsAnothersRights`.
