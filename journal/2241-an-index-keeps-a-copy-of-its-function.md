# An index keeps a copy of its function

Status: current.
Subject: Functions and triggers.

## The problem

Kinto indexes `as_epoch(last_modified)`. Shards compute an index's keys during a build, and have no session in which to run a function.
PostgreSQL also believes the word `IMMUTABLE`, and lets the function be replaced, after which the index gives wrong answers.

The roofline is the same index with the expression written out: a call should add nothing to a build or a write.

## Options

| Option | Result |
|---|---|
| Refuse all users' functions in indexes | Safe, but Kinto stops. |
| An interpreter in the build | Not built. One assignment takes 2.6 µs ([2240](2240-run-functions-at-the-gateway.md)), which is several times a build's whole cost for a row, and a false `IMMUTABLE` would still corrupt the index. |
| Rebuild the indexes when a function is replaced | Not built. A small statement would start large jobs. |
| **Copy the body into the index, if it is one expression of immutable built-in functions** | At the roofline. The binder proves what PostgreSQL only believes. |

The copy prints as the call, so dumps and backups show what the user wrote. A query inlines the same body, and so matches the index.
A replacement with another expression gets 2BP01 while a copy exists. Each copy names the edition of its body, so of a replacement and a new use that overlap, the second to commit gets 40001.
A `CHECK` works the same way. A default is evaluated only by a gateway, so it may call anything.

`ALTER COLUMN ... USING` is evaluated by a job. Superset's migrations use a function with a handler there, on a table that a new installation has not yet filled.
Such a conversion is stored as one that fails for any row, so an empty table passes and any other gets 0A000.

## Next

Bodies with `IF` could become `CASE`. A conversion or a new column's default could run at the gateway, under the table's lock, for small tables.
