# Functions that differed from PostgreSQL in plain use

Status: current.
Subject: SQL, values and keys (bug).

An independent check compared functions with PostgreSQL 15.

| How it showed | Cause and fix |
|---|---|
| A callee's `SET timezone` changed the day that its caller stored | Routines share one `Env`. Its zone is now restored with the settings |
| `x := (SELECT ... ORDER BY a, b)` was a syntax error | Any bracket with a comma was taken for a row. A subquery no longer is |
| XX000 in a write whose function made a table and filled it | The outer statement looked the table up in its own schema. It now leaves that to the inner one |
| `CREATE TABLE AS` took no variable or parameter, and its `ROW_COUNT` was 0 | Its binder now has them, and its tag a count |
| `SELECT INTO ... FOR UPDATE SKIP LOCKED` locked a whole batch | A routine's query now locks a row only when it is wanted. That costs one which wants all a round trip for each |
| A bound cursor took an inner variable of the same name | It now sees those of its declaration |
| A row of one field came back as `(x)` | It was told from a value by the number of columns alone |

Tests: the script `test/sql/testdata/portable/function_scopes`, `TestSelectIntoLocksOnlyItsRow`, `TestCreateTableAsTakesParameters`.
