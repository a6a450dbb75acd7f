# OTHERS caught a missing overload

Status: superseded by [4300](4300-one-table-of-postgresqls-names.md).
Subject: Functions and triggers (bug).

**Found by** an independent check. A trigger called `to_timestamp(text, format)` under `WHEN OTHERS`, and the insert was acknowledged without the trigger's row.

**The cause.** Only a name that we lack altogether gets 0A000. A missing form of one that we have gets 42883, like a misspelt function, and [3400](3400-others-caught-our-limits.md) let that through.

**The fix.** If a built-in function or operator fits no overload, the error's detail says that PostgreSQL may have that form, and `OTHERS` skips it. It also skips an unknown text search configuration or system relation. Comparisons and the user's own functions are caught as before.

**Rejected.** 0A000 for these would change the code of every mistyped call. A list of PostgreSQL's forms would be exact, but has thousands of lines.

**The cost.** A call that PostgreSQL rejects too, such as `length(1)`, fails the statement unless a handler names `undefined_function`.

**Left open.** `OTHERS` still catches a rare abbreviation in `AT TIME ZONE`, and a table's name as a `regtype`. We did not try a missing form that has a namesake of the user's own.

**The test** is `TestOthersTellsBadInputFromWhatPostgresCanRead`.
