# A fill locked a parent that its user might not use

Status: current.
Subject: Security and operations (bug).

**Found by** an independent check. A user with only `INSERT` on a child kept all writers out of the parent.

**The cause.** `lockParent` takes `SHARE`, and nothing asked whether the user may.

**The fix.** Such a statement does not spill, and so has the ordinary limit ([6400](6400-a-view-or-code-acts-as-its-present-owner.md)).

**The test** is `TestNobodyGetsAnothersRights`.
