# OTHERS missed plain bad input

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check ([3335](3335-others-cannot-tell-bad-input-from-a-limit.md)). Since [3400](3400-others-caught-our-limits.md), a lenient function failed on `chr(0)`. It still caught a date that PostgreSQL can read.

**The cause.** Two errors of class 54 are PostgreSQL's own. Three parsers reported a missing feature before they had looked whether the input was valid. The parser of dates called what it did not know a mistake.

**The fix.**

- `OTHERS` catches a bad `chr` and too long a lexeme.
- Unbalanced braces in an array, a `(?` that begins nothing, and the name of no encoding get PostgreSQL's codes in place of 0A000. The valid prefix `***:` of a pattern gets 0A000 in place of 2201B.
- A whole Julian day, a day of the year, and `Sept`, `Tues`, `Weds`, `Thur` and `Thurs` are read. To give them 0A000 would have taken as much code.

**Left open.** A ragged array and a back reference to no group still count as missing features: to judge them takes the parser of the feature. `'y1999m01d08'`, a fraction of a Julian day, `DST` and rare abbreviations of zones still count as mistakes. To withhold 22007 whole would break every lenient cast of a date.

**The tests** are `TestOthersTellsBadInputFromWhatPostgresCanRead` and, for the rest, `TestKnownBugSomeCornersDifferFromPostgres`.
