# A duplicate named a temporary index

Status: current.
Subject: Migrations and DDL in blocks (bug).

**Found by** two independent checks. For a moment in each `REINDEX`, 23505 named `x_ccnew` or `x_ccold`. The rebuilds of [2403](2403-indexes-in-doubt.md) brought that to clients who had run none.

**Cause.** Both indexes refuse a duplicate around their swap, and the error had the name of whichever shard answered first.

**Fix.** The new index gives the name of the one that it replaces. One that is being dropped gives that of a readable index with the same keys, which the row violates too. That needs no new field in the catalog.

**Test.** `TestADuplicateNamesNoTemporaryIndexOfAReindex`.
