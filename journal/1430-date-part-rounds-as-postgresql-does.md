# `date_part` rounds as PostgreSQL does, from format version 5

Status: current.

**How it showed.** [Journal 1332](1332-the-last-bit-of-an-intervals-epoch.md): the last bit of an interval's epoch. So differed `second` and `milliseconds` of any type, as `1.118` for PostgreSQL's `1.1179999999999999`, and the epoch of a timestamp after 2255.

**The cause.** PostgreSQL rounds each float that it adds or divides. We rounded the exact value once.

**The fix.** Format version 5 has new functions, by the rules of [1120](1120-a-function-keeps-its-values.md). Every node gives the former values until the cluster has that version, and an index goes on calling what it was built with.
The planner takes one function for the other if the field is a constant on which they agree. `REINDEX` and `LIKE` move only to the functions of the cluster's version, so that a node of version 4 can evaluate what they make.

A fix without a version would have let two releases derive different entries for one row. One for gateways alone would have made a value depend on where its filter runs.

**The tests.** `TestDatePartRoundsAsPostgresDoes` and `TestAnIndexOnDatePartAgreesWithItsTableThroughAnUpgrade`.
By hand, 30,000 random values equalled PostgreSQL 15's. Three processes went from the real `2f7de1f` node by node, with a `REINDEX` on the way, and at each step all agreed, and the index matched its table.

**The cost.** A format version: once every node has this binary, `2f7de1f` cannot return. A lone node passes that point within seconds of its start.
Until `REINDEX`, queries on those three fields do not use an older index on them. A value that was stored in a column can differ in its last bit from the same call now.
