# Sort keys, schemas in column names, and the time zone of a portal

Status: current.

- **`SELECT sum(nextval('s')) ... ORDER BY sum(nextval('s'))` drew twice.** The plan cache had made the two literals two parameters, so the key no longer named the target. Such a statement now keeps its literals, at the cost of a plan for each text.
- **`other.t.col` was taken for `t.col`.** A schema must now be the relation's, which must have no alias, and a database must be ours. A view that was stored with such a name still works. If an inner alias hides the table, we give 42P01 where PostgreSQL looks further out.
- **A portal kept the time zone of its Bind or `DECLARE`, and could run a subquery then.** It now opens its operators at the first fetch, and computes in the zone of each fetch. A condition that has gone to the shards keeps the zone in which its scan began.

The tests are the last cases of `select` and `cursors` in `test/sql/testdata/portable`.
