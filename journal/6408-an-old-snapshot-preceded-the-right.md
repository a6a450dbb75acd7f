# An old snapshot showed rows from before the right to them

Status: current.
Subject: Security and operations (bug).

**Found by** an independent check. A user read a row that was deleted before it got `USAGE` or `CONNECT`, or before its view's owner got `SELECT`.

**The cause.** `Readers` knew only the privilege on the named relation.

**The fix.** It also times scopes' grants, moves between schemas, promotions and views' owners ([6400](6400-a-view-or-code-acts-as-its-present-owner.md)).

**The test** is `TestNobodyGetsAnothersRights`.
