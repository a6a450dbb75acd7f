# Six small differences from PostgreSQL in queries

Status: current.

Each was found by reading the planner, and confirmed against PostgreSQL 15. `test/sql/testdata/portable/evaluation_order` shows them all.

- **`DISTINCT ON` dropped the rows of a set-returning function.** `SELECT DISTINCT ON (a) a, unnest(tags) ... ORDER BY a, id DESC` gave one tag for each `a`.
  With an order, PostgreSQL expands after `DISTINCT ON`, unless a key reads the function. So do we now.
- **An uncorrelated subquery ran again in each round of a recursion,** or of any `WITH` that runs again, which shows if it is volatile.
  Its result was kept by the innermost execution that had any CTE. Now that must be one which the subquery may read.
- **A recursive query could put a value that is too long into a `varchar(n)` column.** A literal in the recursive term was exempt from the check of types,
  and the next round took it to fit the first term's modifier. It now gets 42804, as in PostgreSQL.
- **A row's text `now`, cast to a time at a shard, was the shard's time** and not the transaction's. A cast of a row's text to a date or a time is no longer pushed down.
  That is the cost: a filter or an aggregate with one has its rows sent to the gateway.
- **Two windows were wrong.** `ntile` was NULL for a whole partition if its first row's argument was, and a `RANGE` over times counted the days and months of its offset.
- **`string_agg(DISTINCT v::text, ',' ORDER BY v::text)` got 42P10** for a `varchar`, as did a plain `char(n)`, because the order was compared with the converted argument.
