# A later twin takes over stored calls

Status: superseded by [4301](4301-a-database-has-the-extensions-made-in-it.md).
Subject: Functions and triggers (bug).

An independent check stored calls of the built-in `similarity`, and then made its own `similarity(text, text)`. The calls came to mean the new function after `ALTER COLUMN TYPE`, in a restored parameter's default, and in a dump that was loaded into Ledgerline.

Both functions are printed as `public.similarity`, and those three bind the text again. For the names of `pg_trgm` this is a regression of [3580](3580-an-extension-hid-a-users-function.md), before which a twin never won any call. `digest` had the case of `ALTER` already.

We thought of refusing the twin while a definition calls the built-in function, since PostgreSQL cannot hold both. But existing databases and backups may have both, and their restore makes the twin with the same statement. A dump can also make the twin first, and so would pass the rule. We did not build it.

A fix needs a stored name that only the built-in function has, and that PostgreSQL can still load. This stays open.

Test: `TestKnownBugALaterTwinTakesOverAStoredCall`, which leaves out the dump.
