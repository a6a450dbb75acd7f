# Indexes that an earlier release may have spoiled

Status: current.
Subject: Index changes: schema leases, jobs and uniqueness (bug).

**Found by** an independent check: released versions have stored the indexes of [2400](2400-one-judge-of-whether-an-index-outlives-a-change.md) to [2406](2406-a-widened-column-kept-an-index-it-could-not-derive.md).

**The problem.** The catalog does not record a column's former type, so a spoiled index looks like a sound one.

**Fix.** An index that gets its id from revision 6 on is marked `Sound`. One without the mark is in doubt if its table has ever been altered, and it has a shape that can have been spoiled. The migration rebuilds those once the revision has risen.

| Shape | Until it is rebuilt |
|---|---|
| A `numeric` or `bpchar` key without a modifier, also in the primary key | Its keys are right. So it is searched, and guards uniqueness, but that column comes from the row |
| A cast from `bigint` to `oid`; a column that the last rewrite parsed as a time, or computed with `exp` or the like | It is not read |
| A constraint's, or a rewritten table's, beside a check that is not immutable | It is not read once the upgrade has ended |

**Options.** To make them all invalid was simplest. But a table with a `numeric` primary key would then have no index for as long as one old node is left. That is also why the last shape, which is common and seldom spoiled, waits.
To take a missing value from the key gives `2.5` for `2.50`. To mark the doubtful indexes rather than the sound ones needs one version that edits any number of tables.

**Cost.** Sound indexes of those shapes are rebuilt too, once. A JSON field in format 6.

**Limits.** Nothing shows a check that has since been dropped, or a conversion that a later rewrite or a new primary key has erased from the catalog. The migration finds those by [comparing](3204-compare-an-index-that-nothing-betrays.md).
A row that came back, or was written from a wrong answer, cannot be told from any other. A node of the old release goes on answering wrongly.

**Test.** `TestIndexesThatTheLastReleaseHasSpoiledAreNotTrustedAndAreRebuilt` has the released binary spoil four indexes, and asks at each step of a rolling upgrade.
