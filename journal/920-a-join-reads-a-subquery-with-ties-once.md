# A join reads a subquery with ties only once

Status: current.

**How it showed.** A join with `(SELECT *, row_number() OVER (PARTITION BY g) n FROM t) s ON s.g = o.g AND n = 1` found 4,748 different "first" rows in 3,000 groups.
A `DELETE` that kept the first of each group could so have kept two, or none.

**The cause.** A lookup join runs its inner side again for each batch of outer rows, and may go on with a hash join whose plan reads another index.
Each run broke the ties in its own way, so the outer rows saw parts of different results. That also applies to `LIMIT`, `DISTINCT ON` and `array_agg`.

**The fix.** `logical.Describe` says whether a tree's rows can depend on the order in which tables are read. Such an inner side is probed only if one batch has all the outer rows. Otherwise it is hashed whole, once.

**The cost.** With more than 1,023 outer rows, or with no equality, such a join reads all of its subquery, as PostgreSQL does.

**The test.** The last cases of `test/sql/testdata/portable/joins`.
