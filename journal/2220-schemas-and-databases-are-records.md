# Schemas and databases are records of the catalog

Status: current.
Subject: Views, sequences and catalogs.

## The problem

Of 21 applications that were tried, four needed a schema and three a temporary or unlogged table. Django's test runner makes a database, and only a superuser could migrate.
The catalog had one map from a bare name to its record. Whatever replaced that had to open old data, and cost a cached statement nothing.

## The options

None but the last was built.

| Design | Against it |
|---|---|
| A catalog for each database, with its own versions | A lease for each on every node, and the shards' fence compares one version. |
| Names as strings, `schema.table` | Renaming a schema rewrites every record, over many versions. The compiler cannot tell a resolved name from a bare one. |
| Qualify the names in the parse tree | Sessions share trees. Names in literals and in jobs are not in them. |
| **Each record names its scope by id, and scopes are records** | Every lookup changes. |

That last cost was a gain: `catalog.Name` is a type, so the compiler listed the lookups. Transactions, savepoints, jobs and leases then served scopes unchanged.
The id 0 is the first `public`, so old records need no migration.

## What was not obvious

- **Making a table must not touch its schema,** or all DDL there would conflict. Each commit instead checks that it leaves no record without a scope, and reservations keep a new name and a changing scope apart.
- **The default path has `$user`.** With the path in the plan's key, two users would evict each other's plans. So unequal paths are compared by the schemas that they lead to.
- **There are two `nextval`s.** A query's follows the path. A stored one has the schema's id, since a job evaluates it without a session.
- **`CREATE TEMP TABLE t AS TABLE t`** plans its insert after the new table has hidden the old. Its names are qualified first.
- **A temporary table is an ordinary one** in a schema with a random name. Keeping it at the gateway would be faster, but needs a second store and a second executor for writes.
  Its node drops it. No other may while that node is only silent: its session's `DELETE FROM t` would then reach the permanent `t`.
- **A backup stays one snapshot through one connection.** A definition for another database begins with `SET LOCAL ledgerline.database`, and a superuser can copy a table by three parts.
  That setting was first open to all, who could then have redirected the names in a `SECURITY DEFINER` function.
- **Owners' DDL is checked before it takes locks,** from the parse tree. A view by such a user reads with its owner's rights. Older views keep a superuser's.

## Checks

`TestRandomNamesOnPostgres` sends both servers series of 150 statements over four schemas, and compares answers and catalogs after each. Its 20 series agree, but for two older differences that it skips:
a view's literal may name what does not exist, and `nextval` also looks in `public`. An owner's `pg_dump` has the same statements on both, and each restores the other's.

I guessed that the typed name had found every place. Reading found one more kind, where a name is text: `ALTER COLUMN TYPE` printed a `CHECK` and bound it again, so an enum of the same name earlier on the path took its place.
Its `USING nextval(...)` was not resolved at all. `pg_typeof` also ignored the path.

These ran unchanged, as a user who is no superuser: Drizzle's migrator and `push`, dbt 1.9 twice (seed, view, table, incremental model, snapshot), Django's test runner, and the migrations of pretix, Prefect and Tryton. Prefect then ran a flow, and pretix computed a quota.

## Next

- A query keeps one shared plan, so unprepared statements of many tenants plan again in turn. That is not measured.
- `pg_stat_statements` needs the database in its key. An error needs its table's schema.
- `SET ROLE`, privileges on sequences, `CREATE DATABASE ... TEMPLATE`, and `ON COMMIT DELETE ROWS`.
