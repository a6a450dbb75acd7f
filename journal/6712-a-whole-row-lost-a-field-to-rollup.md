# A whole row lost a field to `ROLLUP`

Status: current.
Subject: SQL, values and keys (bug).

An independent check found that `row_to_json(t)` under `GROUP BY id, ROLLUP (a)` had NULL for `a` in the total. A whole row is bound as its columns, and each was taken for the key of that name.

The binder now marks a whole row's columns, and they read no key that a set may lack. So they depend on the primary key, or get 42803. A subquery has one value for each outer column, and gets 0A000.
The tests are the scripts `same_values` and `other_answers`.
