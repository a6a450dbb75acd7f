# An open block granted a table that it had lost

Status: current.
Subject: Security and operations (bug).

**Found by** an independent check. An owner's `GRANT` to itself committed after `OWNER TO` had returned, and lasted.

**The cause.** The two change different records, and nothing checked the grantor at the commit.

**The fix.** The commit checks the block's claims, and the job checks the grantor. Until the upgrade has ended, only the former holds ([6400](6400-a-view-or-code-acts-as-its-present-owner.md)).

**The test** is `TestNobodyGetsAnothersRights`.
