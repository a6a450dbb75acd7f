# Dropping a primary key waits for a locked row

Status: current.
Subject: Migrations and DDL in blocks (bug).

**Found by** an independent check. `DROP CONSTRAINT t_pkey`, or `DROP COLUMN` of the key, waited for an idle block that had updated one row. Other writers went on. `32c6bd69` does the same.

**The cause.** A table without a key needs a hidden one. `settlePrimaryKey` adds it as a column with a volatile default, a sequence's next value, so the job first stores a number in each row, under that row's lock. It is the wait of [1033](1033-what-a-schema-change-waits-for.md). A statement that adds another key needs no number, and does not wait.

**It is open.** No code was tried. The rewrite and the writers beside it must agree on each row's new key, so that is either stored in the row or computed from it. A hash of the old key could collide, and the old key itself stops being unique. Either needs a new kind of hidden key in the stored format.

**Test.** The second case of `TestKnownBugAVolatileDefaultWaitsForALockedRow`.
