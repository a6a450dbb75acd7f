# A function, a sequence or a trigger was read before the block's locks

Status: current.
Subject: Migrations and DDL in blocks (bug).

A block takes its due locks at its first statement on rows. Independent checks found three statements that relied on them and did not count.

| Statement | What was lost | Why |
|---|---|---|
| One that calls a `STABLE` function | A committed row was missing from a copy | The function took the locks, but read at its caller's snapshot |
| `setval(new, nextval(old))` | Ids were given twice | A sequence is no table |
| `TRUNCATE` with a trigger that archives the rows | A row was in neither place | The trigger fired before any lock was due |

**The fix.** A statement that runs any routine, or reads a sequence, takes the due locks first. `TRUNCATE` takes its own before it fires a trigger, and then looks its triggers up again.
Our first version missed `n := f()` in PL/pgSQL, which is evaluated without a statement. It now runs as one while locks may be due.
A second check found that it had also missed `pg_sequences`.

**Test.** `TestABlockHasTheLocksThatItsWorkReliesOn`.

**The cost.** A block of DDL that calls a function now keeps writers out, as in PostgreSQL, even if the function reads nothing.
