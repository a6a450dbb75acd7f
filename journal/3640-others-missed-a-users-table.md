# OTHERS missed a user's missing table

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check of [3535](3535-others-caught-a-missing-overload.md), which caused it. "Delete from `pg_temp.scratch`, or else create it" failed with 42P01. So it did with a table named `pg_payments`.

**The cause.** The handler took every name that begins with `pg_` for a system relation that we lack.

**The fix.** It goes by the schemas `pg_catalog` and `information_schema`, and for a bare name by the list of PostgreSQL 15's tables and views. To except `pg_temp` alone would have left the user's own tables.

**The cost.** Any name that begins with `pg_stat_` or `pg_statio_` still counts as PostgreSQL's, since extensions add to those.

**The test** is `TestOthersTellsBadInputFromWhatPostgresCanRead`.
