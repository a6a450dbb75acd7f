# A function keeps its values, and format version 4 corrects them by new ones

Status: current. The case that it left open is fixed in [1431](1431-older-constraints-go-by-corrected-values.md).

## How it showed

An independent check upgraded a cluster from `ee25312` node by node, with an index on `substring(s from '(a*)+b')`. For `'aab'` the old nodes gave `'aa'`, and the new ones `''`.
Old nodes read entries that new ones had written, and missed rows. An index that was built during the upgrade stayed wrong on every node after it.

## The cause

[844](844-divide-a-match-as-postgresql-does.md), and the reading of bounds such as `{02}`, changed the values of immutable functions without a format version. [845](845-do-not-read-an-index-of-older-patterns.md) only kept new nodes from reading an older index.
The same change made a scan's filter depend on which release led each shard.

## The fix

An encoded call names its function by a signature, and that now keeps its values for good. Each function that takes a regular expression is two: the `Former` one, with the old signature and the rules of `ee25312`, and one of format version 4.
The binder chooses by the cluster version, and a cached plan is made again when that rises. So until no old binary can return, all nodes compute the same values, for entries, filters and checks alike.

An index goes on calling what it was built with, so it always matches its table, and no write is refused. The planner takes a call of one function for a call of the other only if the pattern cannot tell them apart, by the rule of 845.
`ON CONFLICT` finds the index in any case. `REINDEX` and `CREATE TABLE ... LIKE` move to the new functions.

A mark on the index alone would not do, since old nodes ignore it, and send their filters to new ones.

## The tests

`TestAnIndexOnAPatternAgreesWithItsTableThroughAnUpgrade`, `TestFormerFunctionsKeepTheirValues` and `TestCallsThatCountAsEqualAgree`.
By hand, three processes went from the real `ee25312` to one and two new nodes, back to none, and on to version 4. At each step every node wrote, and its index, its filter and its own scan agreed.
In the mixed cluster, 6,000 calls on random patterns gave the same value or error on both releases. In version 4, 239 of them changed.

## What else has changed since ee25312

By reading, no other immutable function, cast or key encoding has. Widening `varchar`, `numeric` and `timestamp` columns, a rename with rows, foreign keys and views also ran in that mixed cluster, from either release.

- The checks that hold a widened column to its old length use only operators and a state that old nodes have.
- An old node drops `ForeignKey.Losses` and `Index.NewRegexps`. That only shows a key as not valid, or takes an index out of use.
- `Withheld` is not new. An old owner releases such tables one version sooner, as it always did.
- An old node refuses `replica.deposit`, which counts as a node that is down, and ignores the file of receipts. It answers the question that confirms the time.

A fix that an old gateway or owner would have to carry out holds only once that node is upgraded.

## The cost

A format version: once every node has this binary, `ee25312` cannot return. A lone node passes that point within seconds of its start. Until then, groups are as wrong as they were.
The old rules stay in the code, in `regexp_former.go`. Until `REINDEX`, queries on an affected pattern scan the table. A change of a column's type rebuilds an older index on any pattern of that column, once.

## Open

An older unique index or `CHECK` enforces the former values until it is made again (`TestKnownBugAnOlderUniqueIndexKeepsAPatternsFormerValues`). It refuses all that it refused before.
Its rows can be duplicates by the corrected values already, and it has no entries under those. So only refusing writes until a `REINDEX` would close this, and an upgrade must refuse none. `REINDEX` reports such duplicates.
