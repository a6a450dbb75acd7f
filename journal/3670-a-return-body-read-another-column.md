# A RETURN body read another column

Status: superseded by [4350](4350-ddl-compares-what-a-text-means.md).
Subject: Functions and triggers (bug).

**Found by** an independent check. `f(r t) RETURN r.a` gave 42703 after `RENAME a`, and the new column's value after `ADD a`.

**The cause.** The body is kept as text, and depends on the table but on none of its columns.

**The fix.** `RENAME COLUMN` and `DROP COLUMN` get 0A000 if a `RETURN` body has the table's rows, from a parameter, a cast or a call, and names such a field.

**Its cost.** PostgreSQL follows the rename, and drops the function with `CASCADE`. We go by the name alone, so a body that takes a field of that name from another row holds the change back too. Rewriting the body needs the binder to tell whose field each name is, which we did not try.

**What is left.** A parameter's default or a `WHEN` that takes a field from a function's row is not checked, nor is a column that `DROP TYPE ... CASCADE` drops. A function that is made at the same time as the change was not tried.

**Tests.** `TestAReturnBodyKeepsTheColumnThatItNames`, and a case of `TestKnownBugSomeCornersDifferFromPostgres`.
