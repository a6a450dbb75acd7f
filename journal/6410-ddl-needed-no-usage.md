# DDL and enums needed no USAGE of the schema

Status: current.
Subject: Security and operations (bug).

**Found by** an independent check. A user that was shut out of a schema moved its table out and read it, referred to a table there, and named an enum.

**The cause.** Only queries asked for `USAGE`, and only of relations and functions.

**The fix.** `CheckOwns` and foreign keys pass `CheckReach`, and a type's schema is looked up like a function's ([6400](6400-a-view-or-code-acts-as-its-present-owner.md)).

**The test** is `TestNobodyGetsAnothersRights`.
