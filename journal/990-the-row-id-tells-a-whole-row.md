# The row id tells whether an outer join has found a row

Status: current.

**How it showed.** After [908](908-a-whole-row-and-a-later-not-null.md), `to_json(t)` was still NULL for a row of NULLs in a table without a primary key, at a snapshot from before its `NOT NULL`.

**The cause.** Only visible columns were asked.

**The fix.** Such a table's hidden row id is asked instead. A view records no dependency on it, and is bound afresh when it is read, so a new primary key may still drop it.

**Test.** `TestARowOfNullsFromBeforeNotNullIsPresent`.

**The cost.** Grouping by all of such a table's columns no longer lets a query use its whole row through an outer join. PostgreSQL refuses that too.
