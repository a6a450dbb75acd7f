# A dump lacked an extension for a wrapper

Status: superseded by [4301](4301-a-database-has-the-extensions-made-in-it.md).
Subject: Backups, restores and undo (bug).

An independent check found four routines whose dump had no `CREATE EXTENSION pg_trgm`. PostgreSQL loaded it, and each call failed with 42883.

A body is searched for names ([3582](3582-a-dump-had-bare-trigram-names.md)). The search skipped a name that any routine had, and wanted the parenthesis right after it.
Now a space may come between, and only a routine in `public` hides a call that names that schema. That mends a wrapper such as `app.similarity`, and `similarity (a, b)`.

The cost is that a string with `INSERT INTO digest (a)` lists `pgcrypto` needlessly, as it did without the space.

Test: `TestAnExtensionIsListedForAWrapperAndASpacedCall`.

## What is left

A name cannot tell an overload in `public` from the built-in function, nor the `%` of two texts from that of two numbers. In a body that is a string, a bare name is also hidden by a routine in any schema.
To list the extension in doubt would make PostgreSQL refuse a user's twin, or change what an overload's calls mean. It takes binding the body, which we did not try: `TestKnownBugADumpLacksAnExtensionThatARoutineNeeds`.
