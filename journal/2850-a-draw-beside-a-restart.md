# A draw beside a restart was given again

Status: current.
Subject: Views, sequences and catalogs (bug).

**Found by** an independent check. A block restarted a sequence, or turned a serial into an identity. Another session drew a value before the commit, and the new counter gave it again. PostgreSQL makes that session wait.

**Cause.** Sequences had no locks.

**Fix.** A draw takes `ROW EXCLUSIVE` on its counter, in memory, and `ALTER SEQUENCE` in a block makes `SHARE ROW EXCLUSIVE` due. A block that replaces a counter locks it at once, and takes all its due locks if one is on a table that draws from it. A draw that has waited goes on with the new counter.

**A second check** found three mistakes. A statement that had waited looked for `currval` under the old counter, so the value is now noted under both. `setval` did not wait, and was lost with the old counter. And our first fix always took all due locks, so an index on an unrelated table stopped its writers.

**Not chosen.** Never to lock more than the counter would deadlock with an insert, which holds its table while it waits, once the block works on rows. To lock a serial's table in its place would make `nextval` wait for `LOCK TABLE`.

**Cost.** A block that has altered a table which draws from the counter holds up the users of its tables, though it has only DDL. An insert that calls `nextval` itself can still meet that deadlock, and one of the two gets 40P01. A `RESTART` by itself, and `TRUNCATE ... RESTART IDENTITY`, still wait for nobody. Nothing is locked during an upgrade.

Test: `TestADrawWaitsForABlockThatRestartsItsSequence`.
