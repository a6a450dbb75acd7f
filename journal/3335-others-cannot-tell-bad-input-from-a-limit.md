# OTHERS cannot tell all bad input from our limits

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check of [3400](3400-others-caught-our-limits.md). It is open, in both directions.

- `OTHERS` no longer catches `chr(0)`, `'{{1}'::int[]`, some invalid regular expressions or an unknown encoding, which PostgreSQL rejects too. The first has the code of a limit. In the others we meet a missing feature before the mistake.
- It still catches the 22007 of a date that only PostgreSQL can read, such as `'J2451187'`.

To tell them apart we would have to parse what we do not support. [3531](3531-others-missed-bad-input.md) has since fixed these examples, and names those that are left. We keep 3400, since a failed statement is better than a write that is skipped unawares.

**The test** is `TestKnownBugSomeCornersDifferFromPostgres`.
