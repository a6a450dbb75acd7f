# Choose indexes from sets of values, with no statistics

Status: current, but the planner now has statistics; see [301](301-statistics-are-a-sample-on-each-node.md).

## The problem

The first promise is that an index gives the same rows as the table. A perfect index still breaks it if the
planner computes a wrong range: `a = 1.5` rounded to `a = 2`, NULLs let into `a < 5`, a partial
index used for rows that it lacks, a sort left out although NULLs are at the other end.

## One mechanism: sets of values

The usual way is a case for each operator, and another table of cases for whether one condition
implies another. Here a condition on a key becomes a set of intervals, plus perhaps NULL.
AND intersects, OR unites. Ranges are read off the set. A partial index's predicate is implied
if one set lies within the other. A condition leaves the filter only if its set is exact.

For an integer key compared with a `numeric` or a `double`, the binder casts the column. Options:

- Give up the index, as PostgreSQL does. Safe, but a driver that sends every number as `numeric` gets table scans.
- Round the constant, with cases for each operator, NaN, the infinities, and doubles above 2^53.
- Search the 64-bit integers for the first whose cast reaches the constant. 64 comparisons, no cases.

The third is chosen. It finds by itself that `id = 9007199254740992::float8` matches two integers.
Casts through a time zone are not monotonic, so there the range is widened and the filter kept.

## No statistics

Sampling would help with skew. But a plan that changes with the data needs invalidating on
every node, and the workloads that we know are lookups and short ranges. So selectivities are
constants, and lean towards an index that fits the conditions. With PostgreSQL's default of 1/200
for equality, the arithmetic makes `WHERE buyer = $1 ORDER BY created LIMIT 10` walk the
`created` index, all of it for a buyer without orders. We use 1/10,000.

An index is not read merely because it covers the query, as for `count(*)`, unless
`enable_seqscan` is off. Otherwise the read counts that find a stale index would never stay at zero.

What this costs: an unselective range goes through the index and fetches each row, where a
table scan would be faster. An OR over two different indexes scans the table.

## Evidence

- `TestIndexPlansEqualTableScans` asks random queries over 13 indexes and awkward values. With
  `-postgres` the reference is PostgreSQL 15: 12,000 queries over three seeds agreed.
- Four bugs were planted, one at a time (NULL order, an integer bound off by one, overlap for
  containment, an inexact condition dropped). The test caught each.
- Of a sample of SQLite's sqllogictest, 86,250 records passed and none gave a wrong answer. The
  other 7,903 need subqueries.

A wrong first version: `(a, b) IN ((1, 2), (3, 4))` read four ranges, the product of the two
columns' sets. The planner's golden tests showed it. Each arm of such an OR now has ranges of its own.
