# Three checks asked for too much or too little

Status: current.
Subject: Security and operations (bug).

**Found by** an independent check. An owner without `CONNECT` failed its functions and its expiry. `WITH ... INSERT` needed `SELECT` on its target. `information_schema.sequences` listed every sequence.

**The cause.** `CONNECT` was asked of the current user, a column in `WITH` counted as the target's, and the view had no condition.

**The fix.** `CONNECT` is the session's user's, `WITH` counts as a source, and the view has PostgreSQL's condition ([6400](6400-a-view-or-code-acts-as-its-present-owner.md)).

**The test** is `TestNobodyGetsAnothersRights`.
