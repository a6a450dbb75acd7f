# A dump had a routine before the serial in its default

Status: current.
Subject: Backups, restores and undo (bug).

An independent check gave a parameter the default `nextval('t_id_seq')`. `pg_dump` put the routine first, and PostgreSQL refused it.

`pg_depend` had only the objects whose ids a default keeps, and a column's sequence is not one. It now also has what the default's text names, as for a `RETURN` body.

They are left out if one of them needs the routine in turn. We record a column's default as a need of its whole table, so `pg_dump` could not break that circle.
A fix needs rows in `pg_depend` for each column's default (`TestKnownBugADumpHasARoutineBeforeTheSerialOfATableThatCallsIt`).

Test: `TestADumpHasTheSerialInADefaultBeforeItsRoutine`.
