# The catalogs listed every sequence to every user

Status: current.
Subject: Security and operations (bug).

A reading of the code found it. `pg_class` and `pg_sequences` showed the name and the options of a sequence that no column owns, though not its value. PostgreSQL does that too,
but SECURITY.md promises only relations on which the user has a privilege. Such a sequence is now hidden like a table, and a dump that would lack it fails. `TestNobodyGetsAnothersRights` is the test.

Two other cases that [6400](6400-a-view-or-code-acts-as-its-present-owner.md) left give nobody more than PostgreSQL would, and stay:

- In an expiry, another user's default or view calls its functions as the job's user. It is reached only because that user's trigger names the table or the view, and a `DELETE` by that user would do the same.
- An action runs the `BEFORE` triggers of a dropped role's table as the deleter. Its `AFTER` triggers did so before the drop too, as in PostgreSQL 15. A refusal would fail every delete of the parent, and protect nobody.

An import still fills a user's materialized view as a superuser (`TestKnownBugAnImportFillsAUsersViewAsASuperuser`). So does `pg_restore --no-owner`, but it is a leak: the view's functions may do anything.
The copy has no other user. A passing role would outlive an interrupted import, and an empty view fails those that read it. Neither was built.
