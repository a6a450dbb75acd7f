# A day of the year was read after a time

Status: superseded by [4400](4400-dates-follow-postgresqls-rules.md).
Subject: SQL, values and keys (bug).

**Found by** an independent check of [3531](3531-others-missed-bad-input.md), which caused it. `'04:05 1999.032'` and `'BC 1999.032'` became dates. PostgreSQL refuses them.

**The cause.** We judge a date's fields once all are read, in any order. PostgreSQL takes a day of the year with a separator only before the other fields.

**The fix.** The parser notes whether such a date comes after a time or `BC`. `'04:05 1999 032'` is still read, as in PostgreSQL.

**Left open.** We still accept it after a weekday, `AD` or `PM`. And since 3531 `'J1 1999-01-08'` is refused, as in PostgreSQL, so a row that `32c6bd69` stored with that text under a check on its cast cannot be updated unless the text is corrected.

**The tests** are `TestOthersTellsBadInputFromWhatPostgresCanRead` and `TestKnownBugSomeCornersDifferFromPostgres`.
