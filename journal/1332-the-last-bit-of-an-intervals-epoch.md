# The last bit of an interval's epoch

Status: superseded by [1430](1430-date-part-rounds-as-postgresql-does.md), which fixes it.

**How it showed.** Random expressions ([journal 1330](1330-check-the-promises-before-the-release.md)): `date_part('epoch', '1 year 5 mons 20.37 secs'::interval)` is `44517620.37`, and `44517620.370000005` in PostgreSQL 15.

**Cause.** PostgreSQL adds floats, and rounds each time. We round the exact value once. `extract` is exact in both.

**Not fixed.** An index may hold this function's values, so to change them needs a new format version, as in [journal 1120](1120-a-function-keeps-its-values.md).
That fix left older unique indexes with their former values. Here the same cost would buy a less exact answer, so it was not tried.

**Test.** `TestKnownBugAnIntervalsEpochDiffersInItsLastBit`.
