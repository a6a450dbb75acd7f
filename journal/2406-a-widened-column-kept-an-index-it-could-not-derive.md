# A widened column kept an index that it could not derive

Status: current.
Subject: Migrations and DDL in blocks (bug).

**Found by** an independent check. After `int` to `bigint`, an index on `a::oid` returned a deleted row. PostgreSQL refuses the change.

**Cause.** Two casts counted as the same whatever they cast from. But a negative `bigint` has no oid, so the `DELETE` found no entry to remove.

**Fix.** `Alteration.KeepsResults` accepts a cast or a call whose operand has another type only for listed pairs. Any other index is rebuilt, and any other check validated again. That also replaces the special case for time zones.

**Test.** `test/sql/testdata/portable/retyped_expressions`, whose answers are PostgreSQL's.
