# Grouping sets are one grouping

Status: current.
Subject: SQL, values and keys.

Reports need `ROLLUP`, percentiles and correlations. The script `portable/analytics` has 70 groupings that were drawn at random, and PostgreSQL 15's answers to them.

| Option | Verdict |
|---|---|
| A `UNION ALL` with one grouping for each set | It reads the input once for each set, and a volatile input would differ between them. |
| A new operator with one hash table for each set | The fastest, but spilling, `DISTINCT`, `FILTER` and ordered aggregates would be written twice. |
| Repeat each row for each set, with the set's number as a key | Chosen. It is a rewriting in `logical/grouping_sets.go`, and the executor is unchanged. Its work grows with the number of sets, and is not pushed down to the shards. |

An empty set has a row even without input, which a full join with the numbers of the empty sets supplies. A constant in a set is refused, since the binder could not tell it from the same constant in the select list.

`percentile_cont`, `percentile_disc` and `mode` reuse the ordered aggregates' sort, and so hold a group in memory. The fraction must be the same in every row.

`unaccent` has PostgreSQL 15's rules built in. They cannot change here, so it is immutable. PostgreSQL's is only stable, and refuses an index on it: to keep a dump portable, index a wrapper that is declared `IMMUTABLE`, as applications do already.
