# A check of the rules for blocks, names and extensions

Status: current.
Subject: Functions and triggers (bug).

An independent check tried to break the rules of [4150](4150-a-block-keeps-writers-out-of-what-it-discards.md), [4300](4300-one-table-of-postgresqls-names.md) and [4301](4301-a-database-has-the-extensions-made-in-it.md). It ran each script on three nodes and on PostgreSQL 15, with each session on another node.

## Blocks: the rule held

| What we tried | Outcome |
|---|---|
| 28 ways to read a table, each followed by another's write and by two of eight ways to discard it, at all three levels. Among the reads were views, routines, `COPY TO`, cursors, `RETURNING`, `EXPLAIN ANALYZE`, `REFRESH`, and reads that a savepoint or a handler undid. | All 56 got 40001. |
| About 110 schedules of a write beside a block: upserts, `COPY`, writes in `WITH`, triggers, foreign keys' actions, prepared statements, savepoints, `DO`, `DROP TYPE ... CASCADE`, and schemas that are dropped or renamed. | No write was lost. The rows were PostgreSQL's, or those of the write coming first, or one side got an error. |
| Writes that name nothing dropped, also behind a block that is itself waiting, and writes beside index changes | None waited. |
| 27 of those schedules during an upgrade | A block on a new node keeps out the writers of old nodes. A block on an old node still loses the write, as its release does, and the changelog now says so. |

Two errors are needless, but loud. A block that has already written the table, and then waits to assign a column that is dropped and added again, gets 40001. A `COPY` without a list of columns that waits for such a block gets 0A000.
`ALTER SCHEMA ... RENAME` keeps no writer out until the block reads or drops the table. PostgreSQL takes no lock there either.

## Names: lookups that did not ask the table

Of about 340 statements under `WHEN OTHERS`, these were hidden although PostgreSQL runs them. The generated test had missed them, since it spells each name in one way.

| Hidden | Cause | Now |
|---|---|---|
| `public.pgp_sym_encrypt(...)` and `public.gen_random_uuid()`, as a dump spells them | Only the functions that we have lost their `public.` before the table was asked. | 0A000 if the database has the extension |
| `orders.total`, for a function `total(orders)` | It looked like a missing column. | 42703 with the flag of our limit, and a hint |
| `_orders` and `_mood`, the arrays of a row type and of an enum | The table has no user's names. | 0A000 |
| `oid_ops` on an `int`, `bit_ops` on a `varbit` | The table did not say which casts need no conversion. | 0A000 |
| `GRANT USAGE ON SCHEMA information_schema` | That lookup did not ask. | 0A000 |
| `SET lc_time`, `lc_monetary` and `lc_numeric` | They counted as fixed, with 55P02. | `C` is accepted, and other values get 0A000 |
| `COMMENT ON EXTENSION plpgsql`, which old dumps have | No database lists that extension. | Accepted |

`orders.total` keeps its code, because PL/pgSQL looks for a variable only after 42703. For the operator classes we first meant to take any implicit cast, but PostgreSQL refuses `int8_ops` on an `int`.
Six rarer refusals are still hidden: `'0x10'::float8`, `SET lock_timeout = '0x10'`, the zone `posix/Europe/Paris`, `t.ctid%TYPE`, `COMMENT ON TYPE` of a table, and `ALTER TABLE` that gives a view's column a default.
They were mended later. The first three now have PostgreSQL's value, which also showed that `'010'` is octal in a setting. `%TYPE` asks the table. For the last two we flagged those statements, and a second check found eleven neighbours in 85, such as `LIKE` of a view.
So the flag is now set by the lookups themselves: one that finds another kind of object than it takes gives `pgerr.WrongKind`. `OTHERS` then also misses `TRUNCATE` of a view, which is loud. `DROP` has its own check, which equals PostgreSQL's.

**A regression.** `OTHERS` used to catch each 0A000 whose message did not end in "is not supported", and now caught hardly any. We marked as PostgreSQL's those that it always gives too, such as `FOR UPDATE` with an aggregate.
We left the others, since a wrong mark hides a missing feature. PostgreSQL allows `FOR UPDATE` on the nullable side of a join that it can make an inner one, and a set-returning function in some places where we do not.

## Extensions

Nineteen scripts of rollbacks, prepared statements, dependents and twins found no extension that exists without being created.
A cluster that has never run DDL has no extension after its upgrade. To tell it from a new one, the upgrade would have to publish a schema. It has no table yet, and its error names the `CREATE EXTENSION` to run, so the changelog gives it the step of a new cluster.
