# Dates follow PostgreSQL's rules, and no grammar of our own

Status: current.
Subject: SQL, values and keys.

**The problem.** Our parser collected a date's numbers, and judged them at the end. PostgreSQL judges each field by what came before it. Of 1,988 odd timestamps, an independent check found 233 that only PostgreSQL read and 134 that only we did.
We lacked 148 of its 195 abbreviations. The first kind is no mere gap: `WHEN OTHERS` catches our 22007, and a function skips a write. Each patch ([3531](3531-others-missed-bad-input.md), [3643](3643-a-day-of-the-year-after-a-time.md)) made the next difference.

**The rule** is appendix B of PostgreSQL's manual. Split the text into tokens by their characters alone. Decode them from the left, and an interval's from the right. Each gives a set of parts, and no part may be given twice.

**Options.**

| Option | Result |
|---|---|
| Go on patching | Two rounds of that had each caused a new difference. |
| Give 0A000 for all that we cannot read | `WHEN OTHERS` could then not catch bad input, which is its main use. |
| PostgreSQL's procedure, with a fast path for ISO text | Not needed: see the times below. |
| PostgreSQL's procedure alone | Chosen. |

Tokens are slices of the text in an array on the stack, and a table gives each byte's class. So the general path is quicker than the old one.
These are nanoseconds of `BenchmarkParseISO` in two alternating runs on a busy machine:

| Text | Before | After |
|---|---|---|
| `2024-03-09` | 325, 281 | 189, 183 |
| `17:45:12.123456` | 173, 169 | 145, 119 |
| `2024-03-09 17:45:12` | 321, 324 | 278, 214 |
| `2024-03-09 17:45:12.123456+01` | 477, 440 | 366, 364 |
| `2024-03-09T17:45:12.123Z` | 1,463, 1,421 (6 allocations) | 492, 442 (none) |
| `3 days 04:05:06` | 505, 435 | 221, 143 |

**The test.** `TestTimesAreReadAsInPostgres` gives 100,000 shuffled lists of fields to each of five types, of which 12 to 24% are valid. Its first run had 199 differences, from these wrong guesses:

- A zone may come before a date, but not an abbreviation whose meaning has changed: `'MSK 1999-01-08'` is refused.
- A number that overflows 32 bits gives 22008 even if a syntax error follows it.
- Our POSIX zones lacked leading zeros and 60 seconds. Random tokens that run together often are such zones.
- `EST5EDT` before 1883 differs between editions of the tz database, so the test no longer has it.

**What else had to change.** `today` used to be replaced in the text by a date. That fails now, as `'10:00 tomorrow'` is valid and `'10:00 2027-01-11'` is not. So the parser is given the transaction's time.
`MSK` is not `Europe/Moscow`: in a summer it stays standard time, except in `date_trunc`. An abbreviation that follows a zone counts as a named zone, so no index can hold it.

**No revision was needed.** A cast of text to a time is stable, so no index has one. A view or a function with a spelling that is now refused fails, and the changelog says so. `timezone`, `date_trunc` and `extract` are immutable, but only their errors have become values.
During an upgrade, an older node still refuses a new abbreviation, also in an index that someone has just made with it.

**Where we differ.** PostgreSQL 15 lets a huge year or hour wrap around, and reads `'2147483648040506'` as a day of the year 4. We give 22008.
Ten seeds, or five million texts, left two other differences, both in POSIX zones: an offset of 168 hours, and summer time in 4696 BC.
We do follow it in `'04:05 1.5 days'`, which loses the half day: the same text must have the same value in both.
