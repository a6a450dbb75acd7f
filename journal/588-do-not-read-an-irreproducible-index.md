# Do not read an older index whose entries depend on the machine

Status: current.

**How it showed.** An independent check showed that an index on `exp(x)` or on a named time zone misses rows, and returns deleted ones, when nodes differ in processor or zone files. [222](222-indexes-use-only-reproducible-expressions.md) refuses new ones, but kept those that exist. By reading, the upgrade itself can spoil them, since it changes the zone rules and the rounding of `power`.

**Cause.** The planner chose such an index like any other.

**Fix.** It no longer does. The index is still maintained, and a unique one still refuses the duplicates that it sees, so that an upgrade refuses no write. It can miss a duplicate of a row whose entry was derived differently, and should be replaced by an index on a stored column.

**Test.** `internal/sql/plan/testdata/paths/reproducible`.

**Cost.** Queries that used such an index scan the table.
