# A dump or a restore could still redirect a call

Status: current.
Subject: Backups, restores and undo (bug).

**Found by** a reading of the code, and left open in [2469](2469-restored-calls-keep-their-routines.md).

**`pg_dump`.** `pg_get_function_sqlbody` now gives a `RETURN` body that calls a routine, and `pg_depend` what it needs.
A wrong guess was that a body with `nextval('t_id_seq')` needs only the table. A dump makes that sequence apart, and PostgreSQL refused to load the function before it.

**A restore.** A default or a check that must not see an overload which another part of its table calls gets a statement of its own, after the rows.

A body that needs itself, or that names an index, stays a string: `pg_dump` writes each function once, and no order could load it. PostgreSQL's own dump of a recursive body cannot be loaded at all. [3325](3325-a-dumped-string-keeps-its-calls.md) keeps the calls of such a string.

**The tests** are `TestADumpHasAReturnBodyUnlessThatNeedsItself` and `TestARestoreKeepsApartTheOverloadsOfOneTable`.
