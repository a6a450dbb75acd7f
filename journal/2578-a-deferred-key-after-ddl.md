# A deferred foreign key let orphans in after DDL

Status: current.
Subject: Foreign keys and constraints (bug).

**How it showed.** An independent check committed orphans in one session: update a parent, rewrite its table, delete it; or insert a missing parent, add the key, and delete the parent again; or repair a child, add the key, and set the child back.

**The cause.** The commit checks the net change from the committed rows, and takes those to meet the key. After a rewrite or a validation in the block, stored children rest on the block's own rows.

**The fix.** If the block has altered either table of a key, the commit also searches for the children of each key that it took from a row of its own. And it checks a reference that differs from any earlier version of its row.
At first that held only for a deferrable key. A second check got round it with `ALTER CONSTRAINT NOT DEFERRABLE` before the commit.

**Test.** `TestADeferredKeyHoldsAfterTheBlockHasAlteredItsTables`. Each case also commits once it is repaired.
