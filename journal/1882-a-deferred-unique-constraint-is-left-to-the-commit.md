# A deferred unique constraint is left to the commit, and equal NULLs are routed by value

Status: current.
Subject: Foreign keys and constraints.

**Deferrable constraints.** A statement in a block locks its new unique values, so that it reports a duplicate itself. The commit checks them again, since an index may be newer than the block's rows.

| Option | Verdict |
|---|---|
| Lock the value, but put off the error | Rivals would wait for each other in their statements, which they do not in PostgreSQL. |
| **Skip the statement's check** | No new rule: the constraint is treated as one that came after the rows. `SET CONSTRAINTS … IMMEDIATE` runs the check that such an index already has. |

PostgreSQL's commit waits for an open rival that has the same value. Ours does not see that rival, so the first to commit wins.
A primary key cannot be deferred, since two rows cannot be kept under one key even within a transaction.

**`NULLS NOT DISTINCT`.** We expected one flag in the derivation of entries. But an entry with a NULL routing column lives on its row's shard, so two such duplicates would never have met. In such an index a NULL is routed as a value is.

**Stored generated columns** were read for, and not built. Computing one on insert, on update and in a foreign key's action is simple. Adding one to a live table is a conversion of a column that the old rows lack,
and `Alteration.Result`, the staging of a block's jobs and the conversion of open transactions' rows all take a converted column to be an old one. It needs its own design.
