# Two changes of type were bound halfway

Status: current.
Subject: Migrations and DDL in blocks (bug).

**Found by** an independent check. Two `ALTER COLUMN TYPE` in one statement got 42P17 or 42883 if an index or a check used both columns. `CHECK (a / b > 0)` went on dividing as `numeric`.

**Cause.** Expressions were bound again after each subcommand, and kept the casts that the mixed types had needed.

**Fix.** They are bound once, after the last change of type. At the statement's end would be too late, since later subcommands build on them.

**Test.** `test/sql/testdata/portable/retyped_expressions`.
