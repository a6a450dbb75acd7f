# CASE guards a subquery

Status: current.
Subject: SQL, values and keys (bug).

An independent check found that `CASE WHEN kind = 'user' THEN (SELECT ... WHERE id = ref::int) END` failed on rows of other kinds, once there were two rows.
The subquery had become a left join, whose keys and conditions are computed for all rows. Now it becomes one only if nothing in its `FROM` or `WHERE` may fail.

The cost: such a subquery runs for each distinct outer value, as in PostgreSQL. Without an index, 500 by 20,000 rows then took 4.2 and 4.7 s in place of 0.03 s, and PostgreSQL 0.9 s.

Test: the script `test/sql/testdata/portable/guards`.
