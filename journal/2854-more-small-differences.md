# More small differences from PostgreSQL

Status: current.
Subject: SQL, values and keys (bug).

Independent checks found these.

| How it showed | Fix |
|---|---|
| `label.x` as the target of `FOREACH`, `GET DIAGNOSTICS` or a row's `INTO` set the inner `x` | The parser drops the label. It is found again from the variable's number |
| The fields of `NEW` and `OLD` lost `COLLATE "C"` | They have their columns'. So `initcap` refuses them, as it does the columns |
| `pg_trigger_depth()` was one too low in a `BEFORE` trigger under a foreign key's action | The action counts as a trigger |
| Overloads in two schemas, one with a default, got 42725 | The earlier schema hides the later |
| `ON CONFLICT` on a secondary key missed a row whose primary key the statement had changed | Moved rows are listed by each arbiter |
| A `timestamp` column compared with a date after 294276 got 22008 | It is folded into a comparison with infinity |
| A large prepared statement was described without its tables | It keeps them when it drops its plan |

A second check found that one field's collation then spread to whatever was computed from the whole of `NEW`, since a row is typed as text. The row now has none.

Test: `TestCornersOfRoutinesAndWritesAnswerAsInPostgres`.

`TestKnownBugSomeAnswersDifferFromPostgres` shows what is left. The cast of a far date to `timestamptz` is not folded while planning, and fails by itself. `ROW(...)::t` is stored as text, which cannot say which columns it meant.
A parameter's collation would have to come from each call, and an array's bounds would have to be part of its value.

A reported 40001 from a `BEFORE` trigger that writes the parent under `ON UPDATE SET NULL` did not repeat in 40 directed cases.
