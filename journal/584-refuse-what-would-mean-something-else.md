# Give PostgreSQL's value, or refuse

Status: current.

**How it showed.** An independent check listed some thirty statements that were answered, but not as PostgreSQL answers them. The worst stored a wrong value: `DateStyle` with the day first was accepted and ignored, `PM` before a time and `ago` inside an interval were dropped, and `NULLIF` moved a time that the zone skips. A comparison with PostgreSQL then found a `CASE` that compared its value with every candidate as one type.

**Cause.** Each was a shortcut in a parser or a function that had no error for the rest.

**Fix.** Those that have one clear answer now give it. The others get `0A000`: another order of a date's fields, `GROUP BY ROW()`, an era in `to_char`, a frame's offset that is not finite, and a `numeric` power or logarithm of thousands of digits. `upper` and `lower` still follow Unicode, because indexes are built on them, and `lc_ctype` now says so. A constant in a select list reports its error even if there is no row.

**Test.** The last cases in `internal/sql/bind/testdata`, and in the scripts `select`, `session` and `unsupported` of `test/sql`.

**Cost.** A client that sets `DateStyle` to `DMY` or `YMD` is now refused, also when it connects. A float to a fractional power is computed with 128 bits, which is far slower than the machine's arithmetic; it was not timed.
