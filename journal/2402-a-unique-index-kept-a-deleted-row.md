# A unique index that came with a check kept a deleted row

Status: current.
Subject: Migrations and DDL in blocks (bug).

**Found by** an independent check. At the end of `ADD UNIQUE (code), ADD CHECK (created <= now())`, a row was inserted through a node with the last version and deleted through one a version behind. Its entry stayed for good.

**Cause.** The check hung on the new index, with `now()` fixed at the statement's start. For the node behind the row violated it, and so had no entry to remove.

**Fix and test.** Those of [2401](2401-a-row-that-expired-came-back.md), whose test also adds a unique constraint. [2403](2403-indexes-in-doubt.md) repairs what is stored.
