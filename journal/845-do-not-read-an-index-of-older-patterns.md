# Do not read an index that holds older values of a pattern

Status: current for indexes of format version 2. For those of version 3, [1120](1120-a-function-keeps-its-values.md) replaces it.

**How it showed.** By reading. This binary opens directories of format version 2, whose indexes can hold values from before [585](585-translate-regular-expressions.md), and [844](844-divide-a-match-as-postgresql-does.md) changes values again. Such an index misses rows, and keeps entries of deleted ones.

**The fix.** As in [588](588-do-not-read-an-irreproducible-index.md), the planner does not choose it, and writes still maintain it. `HadOtherValues` tells from a pattern's text whether an earlier release could have differed:
if its groups are used and it has an alternative, a repeated group or a reluctant quantifier; and, for an index that may be of version 2, also for the syntax that 585 corrected.
Over the calls of 844, run on both earlier releases, no pattern that it passes had another value. An index of that kind that this release builds is marked `NewRegexps`, and is read.

**The format.** That is a new field of the catalog's record, without a new format version. A node of the last release ignores it, and may drop it, which only takes the index out of use.
But such a node also maintains a marked index with its own values, so one that is built during the upgrade needs a `REINDEX` after it. So does one whose pattern that release refused for some row.

**The tests.** The scripts named `reproducible` in `internal/sql/plan/testdata/paths` and `test/sql/testdata/ledgerline`.

**The cost.** Until `REINDEX`, queries that used such an index scan the table, and a unique one can miss a duplicate. An index that the last release made on an empty table cannot be told from one of version 2, so `\s` in its pattern is enough for that.
