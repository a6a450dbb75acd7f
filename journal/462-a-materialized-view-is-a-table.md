# A materialized view is a table, and REFRESH truncates it

Status: current.

Migration 0030 of django-oscar's catalogue creates a materialized view and builds a unique index on it, so oscar could not migrate without them.

A materialized view is an ordinary table whose definition also has a query. So its indexes, statistics and privileges needed no code. `CREATE` adds the table to the transaction's private schema,
and runs an `INSERT ... SELECT` in that transaction. `CREATE TABLE AS` is the same, without the stored query.

| `REFRESH` as | |
|---|---|
| `DELETE`, then `INSERT` | Old snapshots could go on reading. But two refreshes at once would each delete only the rows that it saw, and both would insert. Row locks cannot order them when the view is empty. |
| `TRUNCATE`, then `INSERT` | Chosen. Two changes to one definition conflict, so the second runs again or gets 40001. A snapshot from before the refresh gets an error, as after any `TRUNCATE`. |

Nothing was timed. The rows are one transaction's, which bounds a view's size. A larger one would need a job that fills it shard by shard.

## What else was tried

The migrations of further packages from PyPI ran on Ledgerline and on PostgreSQL 15, by hand: wagtail, django-cms, django-helpdesk, django-machina, django-filer, django-oauth-toolkit and others, with Django's own.
All 497 applied, and Django's introspection printed the same 1,054 lines for both. Run backwards, both stopped at the same migrations, for reasons in their Python. The output was not kept.
Wagtail's search was left out, since it needs `tsvector` and GIN.
