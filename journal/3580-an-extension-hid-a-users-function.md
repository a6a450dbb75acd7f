# An extension's function hid a user's

Status: superseded by [4301](4301-a-database-has-the-extensions-made-in-it.md).
Subject: Functions and triggers (bug).

An independent check made its own `similarity(text, text)`. Every call ran that of `pg_trgm`, even as `public.similarity`, and so did an imported view.

A routine beats its built-in twin only if the name is an extension's. That list had `pgcrypto` and `uuid-ossp`, and the names of `pg_trgm` were in a second one, which only let `public.` pass.

There is now one list. We compared the names in our code with those that PostgreSQL 15's extensions define and its catalog lacks. That added those of `pg_trgm`, and `pg_stat_statements_reset`.

Our first version had a bug of its own. A view that called the built-in function before the twin was made came back from a backup with the twin, since both are stored as `public.similarity`. `digest` had that already.
A backup now hides those routines from a view, a `RETURN` body or a `WHEN` that does not use them, as it hides overloads ([2469](2469-restored-calls-keep-their-routines.md)). A parameter's default is not covered.

Tests: `TestARoutineHidesItsTwinOfAnExtension` and `TestARestoredCallOfAnExtensionIgnoresANewerRoutine`.

## What is left

If the parameters differ, the built-in function wins a call that it fits better. PostgreSQL does that only after `CREATE EXTENSION`, which we do not record, so either answer would be wrong for someone.
To record it is a new stored field and a step for existing databases, which we did not try: `TestKnownBugAnExtensionThatNobodyMadeWinsACall`.
