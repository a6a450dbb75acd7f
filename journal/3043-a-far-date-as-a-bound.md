# A far date failed as the bound of a scan

Status: superseded by [4401](4401-a-comparisons-cast-does-not-fail.md).
Subject: SQL, values and keys (bug).

**Found by** an independent check ([2854](2854-more-small-differences.md)). `at < date '300000-01-01'` got 22008 on an indexed `timestamptz`.

**Cause.** A scan computed each bound by itself, outside the comparison that knows such dates. A `timestamp` was spared only because its comparison with a literal is folded while planning.

**Fix.** Bounds are computed as sides of a comparison (`Expr.EvalToCompare`).
The test found a second place: a filter knew a far date only as a literal or a parameter, and not from a subquery or from `current_date + n`. It now folds the date first.

**Cost.** None until a cast has failed.

**Test.** `test/sql/testdata/portable/far_dates`.
