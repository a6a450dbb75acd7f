# A change of type weakened a predicate and a check

Status: current.
Subject: Migrations and DDL in blocks (bug).

**Found by** an independent check. After `varchar` to `char(8)`, a unique index `WHERE code::text ~ '^[a-z]+$'` held no row. After `char(6)` to `varchar`, `CHECK (login NOT IN ('root', 'admin'))` let `'root '` in.

**Cause.** Like PostgreSQL, we print an expression and bind it again. But our binder drops the cast from `varchar` to `text`, even a written one, and our `IN` chooses a common type where PostgreSQL's stored form names an operator.

**Fix.** `spellOut` puts both back before printing. To keep the casts in the stored tree would have stopped queries from matching indexes, and done nothing for existing tables.
It also ends the 42883 beside an index on `length(c::text)`.

**Test.** `test/sql/testdata/portable/retyped_expressions`.
