# A view that reads only grouped columns does not depend on a key

Status: superseded in part by [1501](1501-the-binder-finds-a-views-keys.md). Of the open case at the end, collations have since been [fixed](2042-a-pattern-carries-its-collation.md).

**How it showed.** After [1463](1463-a-view-depends-on-a-key.md), an independent check found that PostgreSQL refused the dump of `SELECT id, s COLLATE "C" FROM t GROUP BY id, s`, which needs no key. A load that goes on after errors left a view of one row of nulls.

**The cause.** Every view with a key in `GROUP BY` depended on it. `pg_dump` first declares such a view with the columns in our catalog, and PostgreSQL does not replace it by a query whose columns differ in collation or type modifier.

**The fix.** A query whose columns are all in `GROUP BY` or in aggregates has no such dependency.

**The test.** `TestADumpOfGroupedViewsThatNeedNoKeyLoads`.

**The cost.** None.

**Open.** The load still failed for such a column if the view needed the key. For a collation it now works (`TestADumpOfAViewThatNeedsAKeyAndHasACollationLoads`). A fix needs PostgreSQL's collations and modifiers of expressions, which we do not keep.
