# The drop of a searched index failed every write

Status: current.

**How it showed.** An independent check of [1437](1437-a-commit-slipped-past-a-search.md) upgraded a node, wrote to a table with an older unique index, and ran `DROP INDEX` or the advised `REINDEX`.
While that index was on its way down, every write to the table got 40001, against P4.

**The cause.** Statements do not judge rows for an index that is no longer readable. So each commit required that no node had searched it, and one had.

**The fix.** A commit does not require that of an index that is being dropped. Such an index never becomes readable again, and after a `REINDEX` its successor enforces the corrected values.

**The test.** `TestTheDropOfASearchedIndexFailsNoWrite`.

**The cost.** None. No release has the bug.
