# A whole row in a view keeps its old columns

Status: open.

**How it shows.** A view with `to_json(t)` keeps its keys after `RENAME COLUMN`, and gains none after `ADD COLUMN`. PostgreSQL 15 gives the table's present columns.

**The cause.** A view reads a changed table under an alias with the old names, and a whole row is made from the alias.

**Why it is open.** Taking the table's own columns is a small change to the binder. But a backup prints such a view with a subquery in the table's place, to hide the later columns from `*`.
The restored view would then give other keys than the original. A fix must first expand the stars when the view is made. This was worked out by reading, and no code was tried.

**Test.** `TestKnownBugAViewsWholeRowKeepsItsOldColumns`.
