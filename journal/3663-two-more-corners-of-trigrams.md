# Two more corners of trigrams

Status: current.
Subject: SQL, values and keys (bug).

An independent check saw each of these once. We have neither repeated nor tried to fix them, and they have no test.

- A view of `show_limit()` can be made during an upgrade, and gives 42883 on the old nodes.
- PostgreSQL refuses a dump with views that use `pg_trgm` if the schema `public` was dropped or renamed. The dump names the extension's functions in that schema.
