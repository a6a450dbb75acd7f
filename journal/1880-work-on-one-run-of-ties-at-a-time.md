# Work on one run of ties at a time, and read an OR arm by arm

Status: current.
Subject: SQL, values and keys.

Users built an index and then saw the table read: for an OR of two columns, an optional filter, `min` beside `max`, an order with a tiebreak, `IS TRUE`, and a `timestamp` compared with a `timestamptz`.
A page of 20 rows of a grouped join took 2,500 times as long as in PostgreSQL.

## One operator for sorts and groupings

A sort with a tiebreak and a page of groups have the same problem: an index gives the start of the order, and the operator still waits for all rows.

| Option | Verdict |
|---|---|
| An incremental sort, and a streaming aggregate, as in PostgreSQL | Two operators. The second needs its input sorted by *all* keys, and a join gives only the order of its first table. |
| **Cut the input where the presorted keys change, and run the existing operator on each piece** (`exec/segment.go`) | 80 lines for both. A large piece still spills. |

The planner prices the commonest value's ties, so `ORDER BY status, id LIMIT 5` keeps its table scan. Both plans are tried only under a `LIMIT`.

## An OR

| Option | Verdict |
|---|---|
| Collect the primary keys of each arm, drop duplicates, fetch the rows | Needs memory, a new stage in package `table`, and cannot use a covering index. Not built. |
| **One ordinary scan for each arm, whose filter leaves out the rows of earlier arms** | No state. Every kind of path serves an arm, an inverted index too. A row that meets two arms is read twice. |

A join on an OR could probe by such a union for each outer row, but that is two round trips a row. So a hash join stores each inner row once for each arm's key, and skips a pair that an earlier key has found.
Only plain columns are such keys, since a key is computed for every row and an OR may guard its later arms.

`min` and `max` read one row each, and the ordinary aggregate runs over those few.

## The rest

- An optional filter is planned for its values at each execution. A plan for each pattern of NULLs would save that, and is not built.
- A bound in another time type was widened by eight days, the most that a zone can be off. It now moves by the furthest offset that the session's zone has within two days of it.
- For an unindexed top ten, a cutoff from the first rows could go to the shards as a filter, with no new message. That prunes nothing when the sort key rises with the primary key, which is the usual case. So each page keeps only its own first rows.

## Results

800 generated queries of these shapes agree with PostgreSQL 15. One run on a busy machine, a million orders, three nodes against one unreplicated PostgreSQL on the same eight cores:

| | ms | PostgreSQL's |
|---|--:|--:|
| A page of a grouped join | 2.6 | 0.45 |
| `min` with `max` | 1.4 | 0.44 |
| An order with a tiebreak | 1.0 | 0.40 |
| An OR of two indexed columns | 0.85 | 0.51 |

What is left is round trips in turn. The arms of a union and the reads for `min` and `max` could run at once.
