# A draw beside a restart was given again

Status: current.
Subject: Bugs that independent checks found.

**Found by** an independent check. A block restarted a sequence, or turned a serial into an identity. Another session drew a value before the commit, and the new counter gave it again. PostgreSQL makes that session wait.

**Cause.** Sequences had no locks.

**Fix.** A draw takes `ROW EXCLUSIVE` on its counter, in memory, and `ALTER SEQUENCE` in a block makes `SHARE ROW EXCLUSIVE` due. A block that replaces a counter takes its due locks at once. A draw that has waited goes on with the new counter.

**Not chosen.** To lock only the counter would deadlock with an insert, which holds its table while it waits, once the block works on rows. To lock a serial's table in its place would make `nextval` wait for `LOCK TABLE`.

**Cost.** Such a block holds up the users of its tables, though it has only DDL. A `RESTART` by itself, and `TRUNCATE ... RESTART IDENTITY`, still wait for nobody. Nothing is locked during an upgrade.

Test: `TestADrawWaitsForABlockThatRestartsItsSequence`.
