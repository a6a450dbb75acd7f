# The feed truncated a table in a schema called ???

Status: current.
Subject: The change feed (bug).

An independent check dropped a schema and made it again. The feed sent a truncation of `"???".t`, which stopped a PostgreSQL subscription for good.

The catalog from before the drop left the new schema out, as its name was taken, but kept its tables. Those were then in no database and so not published, and their appearance was taken for `SET LOGGED`.

A past catalog now keeps the schema too: see [2603](2603-the-feed-lost-the-writes-of-a-name-swap.md).

Test: `TestANameThatPassesOnLosesNoChange`.
