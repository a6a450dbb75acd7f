# Keep a last CSV value that looks like the end marker

Status: current.

**How it showed.** `COPY ... FROM` in CSV dropped a last line of `\.` that had no line end. PostgreSQL 15 stores it.

**The cause.** The reader took it for the end marker.

**The fix.** In CSV the marker needs its line end.

**Test.** `TestReading` in `internal/sql/pgwire/copydata`.

**The cost.** None.
