# Attempts on the fixes for migrations, locks, foreign keys and the planner

Status: current.

An independent check read the fixes of 820 to 847 and 900 to 923, and tried them together on running clusters beside PostgreSQL 15. What broke is in 992 to 994.

**What held.**

- Columns that keep old values, of enums with quoted names or the names of built-in types, and of arrays and types with modifiers.
- Copies around failed jobs, `REINDEX`, renames, held cursors, materialized views and `DROP TYPE ... CASCADE`, and at `REPEATABLE READ`.
- After 992, 130 random `ALTER TABLE`s of several commands that follow a copy. They differed from PostgreSQL only by a refusal with 0A000, or in how a constant is printed.
- 85 cancels and closed connections at random moments of a statement that keeps old values. No value was lost.
- Some seventy queries that combine `FOR UPDATE` in a subquery, subqueries with ties, repeated subqueries as keys, and nested or recursive `WITH`, and five that wait for a lock.
- Keys that change only their form, and orphans that move beside a validation or a cascade.
- Three runs of 100 s with increments, serializable write skew, foreign keys and migrations, beside several rewrites a second. Apart from 994 they lost no write and left no orphan. No node failed in them.

**Left as it is.** A transaction may change the primary key of an old orphan twice, where PostgreSQL checks the second change. A statement that is interrupted between its steps can leave `former_column_N`, for the user to drop.

**Only read:** a node's death between the steps of such a statement.
