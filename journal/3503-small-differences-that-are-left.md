# Small differences that are left

Status: current.
Subject: Bugs that independent checks found.

An independent check compared these with PostgreSQL 15. We have tried no fix.

| Here | PostgreSQL | Cause |
|---|---|---|
| `statement_timestamp()` advances in `SELECT ...; SELECT ...` | It is the time of the message | The session sets it for each statement |
| `SELECT set_config(...), x FROM v` gives the old value if `x` reads that setting | The new one, though it promises no order | Not traced |
| `d(t)` beside `d(text)` gives 42725 | It calls the one that fits | Rows are typed as text ([3334](3334-a-function-took-another-tables-row.md)) |
