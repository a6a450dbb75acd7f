# Small differences from PostgreSQL in queries

Status: current.
Subject: SQL, values and keys (bug).

An independent check found these.

| How it showed | Fix |
|---|---|
| `FOR UPDATE` returned a row that its own `WITH` had deleted | It skips the rows that its statement has written. A foreign key's action must not, so the caller chooses |
| To insert a key and then delete its row in one statement got 40001, with no rival | A write skips those rows too, so it gets PostgreSQL's 23505 |
| psycopg could not close an unused cursor | It looks in `pg_cursors`, which now exists |
| `ON CONFLICT` missed a row that the statement had moved to its key | That row takes its place when the key is proposed. To place all at once would break `SET id = id + 1` |
| A date beyond the last timestamp failed its comparison with one | It compares as later. The cast itself still fails, so no stored value changes |
| `string_agg(DISTINCT k, d)` sorted by `k` alone | By both |
| `public.t.v` stopped at an inner alias `t` | The search goes on outward |
| `E'\v'` was a vertical tab, as in the newer parser | Its backslash is dropped before parsing |
| `exp(709.5)`, `'-nan'` and `lead` of an array failed | They are accepted |
| An array literal with bounds was called malformed | It is refused by name |
| A view with `pg_catalog.bpchar` or `pg_catalog.overlay` could not be stored | They are printed without the schema |
| `current_setting` forgot a client's own setting after `SET LOCAL` | It is empty then |

Test: the script `test/sql/testdata/portable/corners`.

Two remain: `::1.2.3.4` prints as `::102:304`, and `cidr '224'` has 8 bits and not 4. Casts compute both, indexes may hold their results, and only functions have revisions. To change them without one would make such an index lie.
`TestKnownBugSomeAnswersDifferFromPostgres` shows them, with the other differences that remain.
