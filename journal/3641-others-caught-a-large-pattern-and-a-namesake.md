# OTHERS caught a large pattern, and a missing form with a namesake

Status: superseded by [4300](4300-one-table-of-postgresqls-names.md).
Subject: Functions and triggers (bug).

**Found by** an independent check of [3535](3535-others-caught-a-missing-overload.md). An insert was acknowledged without its trigger's row if the trigger used the usual pattern for host names. So it was with `to_date(text, text)`, once the user had a `to_date(text)`.

**The causes.** Go refuses nested counts that multiply to over 1,000, with the error of a mistyped count. That and our own limits on patterns have 2201B, which `OTHERS` took for bad input. And a call with a user's namesake is resolved in `ResolveRoutine`, whose error lacked the detail that `OTHERS` looks for.

**The fix.** A count that is valid by itself, and Go's limits on size and depth, give "too complex", which `OTHERS` skips. `ResolveRoutine` adds the detail if a built-in has the name, here or only in PostgreSQL.

**Tried and undone.** We first gave such patterns 54000. The tests passed, but a reading showed that class 22 means more than a code: a filter forgives it on a row that another condition rejects, a default that raises it fails the `ALTER` and not the writer, and the upgrade takes it for a check's disproof. So the code stays, as in PostgreSQL's own "too complex", and the error is known by its words.

**The cost.** `OTHERS` misses a pattern that is too complex for PostgreSQL too, and a mistyped call of a user's function with a name like a built-in's, such as `hash_password`.

**Left open,** untried for lack of time. The pattern for host names still fails, now aloud. `OTHERS` still catches `extract(julian …)`, `interval 'P0001-02-03T04:05:06'`, `'1999-032T040506'`, `~<~`, and a setting or a catalog's column that we lack. Each needs a list or a parser of its own.

**The tests** are `TestOthersTellsBadInputFromWhatPostgresCanRead` and, for the field and the operator, `TestKnownBugSomeCornersDifferFromPostgres`.
