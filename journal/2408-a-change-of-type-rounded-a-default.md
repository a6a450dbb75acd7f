# A change of type rounded a default

Status: current.
Subject: Migrations and DDL in blocks (bug).

**Found by** an independent check. `real DEFAULT 0.1` became 0.10000000149 as `double precision`, and 1234567.89 became 1234570.00 as `numeric(12,2)`.

**Cause.** The binder folds the cast of a constant, so the catalog had only the value in the old type.

**Fix.** A column keeps the constant as `Written`, if its type has changed the value. To store the cast unfolded would have changed how every such default is printed and dumped.

**Cost and limit.** A JSON field in format 6. A default that an earlier release or a restore has set has no such constant.

**Test.** `test/sql/testdata/portable/retyped_expressions`.
