# Small differences that are left

Status: current.
Subject: SQL, values and keys (bug).

An independent check compared these with PostgreSQL 15. We have tried no fix. Each is a case of `TestKnownBugSomeCornersDifferFromPostgres`.

| Here | PostgreSQL | Cause |
|---|---|---|
| `statement_timestamp()` advances in `SELECT ...; SELECT ...` | It is the time of the message | The session sets it for each statement |
| `SELECT set_config(...), x FROM v` gives the old value if `x` reads that setting | The new one, though it promises no order | Not traced |
| `d(t)` beside `d(text)` gives 42725 | It calls the one that fits | Rows are typed as text ([3334](3334-a-function-took-another-tables-row.md)) |

To keep the time for a whole message looks like one line, but we read the code and did not. The session's cache of who waits for whom takes that time for the statement's identity (`system.Waits`), so later statements would get an old answer.
And after a `COMMIT` within the message, `now()` would be later than `statement_timestamp()`, unless it too came from the message.
