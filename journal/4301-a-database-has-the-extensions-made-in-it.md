# A database has the extensions that were made in it

Status: current.
Subject: Functions and triggers.

**The problem.** The functions of five extensions were in every database, and `CREATE EXTENSION` did nothing. Three open bugs had that cause. `similarity('a', 'b')` called `pg_trgm`'s function and not the user's `similarity(varchar, varchar)` ([3580](3580-an-extension-hid-a-users-function.md)). A twin that was made later took over stored calls ([3661](3661-a-later-twin-takes-over-stored-calls.md)). And `pg_extension` guessed from texts what a dump would need ([3662](3662-a-dump-lacked-an-extension-for-a-wrapper.md)). Each earlier fix had added a case to the resolution of calls.

**The rule** is PostgreSQL's. A database's record lists its extensions, and it has only their functions, operators and classes. An extension and a twin in `public` exclude each other with 42723. To make a twin writes the database's record, so that two open transactions cannot commit one each. A twin is judged by PostgreSQL's list ([4300](4300-one-table-of-postgresqls-names.md)), with the functions that we lack, since a dump must load there.

## What an older database has

| Option | Outcome |
|---|---|
| The migration writes a list into each record | It waits for rebuilds of indexes, and a block that began before it can install a record without the list. Not built. |
| A record without a list has each extension that has no twin in it | Chosen. The upgrade writes nothing. The main database's record is not stored until it changes, so the catalog's head says whether the cluster was founded under format 7. |

A cluster that has never had any DDL cannot be told from a new one, and has no extension after its upgrade.

## A twin that is there already

The last release let a view call `pg_trgm`'s `similarity` beside a later twin. That database now lacks the extension, and the view must go on working. So a stored text keeps what it has called, whatever the database has.

Our first form of that let the extension's functions into a stored call only if the text called no routine of that name. The test of the upgrade failed at once: a view lists the routines of the views under it too. Casts hold a stored call to its routine, so the functions now stay out only beside a polymorphic or variadic routine, where there is no cast. For the same reason `CREATE EXTENSION` gets 0A000 while a stored text calls such a namesake.

Its backup must be restored whole, and no order of statements makes both the calls and the twin. So `restore` sets `ledgerline.implied_extensions` for a backup that lists no extension, and then creates each that it can. We did not set it for every backup: a polymorphic namesake would then lose its stored calls in a database that never had the extension. A backup lists nothing while no database has a list, so that a chain of increments goes on across the upgrade.

`pg_dump` cannot say that state, so PostgreSQL still reads such a dump as calling the twin.

## Smaller decisions

- An extension's names are found under any `search_path`. PostgreSQL puts an extension into the first schema of the path, and we say `public`, so strictness would break programs that work there. The record keeps that first schema, since `DROP SCHEMA ... CASCADE` followed by `CREATE EXTENSION` is how many tests begin.
- `ALTER COLUMN TYPE` binds a check again. It now does so with only the routines that the check had, or a namesake earlier in the session's path would take the call over.
- `pg_stat_statements` works without being created, as documented before.
- The advice for a trigram index begins with `CREATE EXTENSION` if that is needed.

**The tests.** `TestExtensionsComeAndGoAsInPostgres` compares 400 seeded statements, their answers and `pg_extension` with PostgreSQL's. `TestADatabaseFromBeforeHasEachExtensionWithoutATwin` takes the worst database of the last release through an upgrade and both kinds of backup.
