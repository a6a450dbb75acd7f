# Attempts on the planner and the executor

Status: current.

An independent check read both, and compared them with PostgreSQL 15. What broke is in [920](920-a-join-reads-a-subquery-with-ties-once.md), [921](921-six-small-differences-in-queries.md) and [922](922-a-key-may-repeat-a-subquery.md).
Besides, `COPY` kept a field from being NULL if a backslash after it ended the data. That is fixed, and is a case of the reader's own test.

**What held:**

- About 80,000 random statements over 17 types, with outer, lateral and cross-type joins, subqueries, views, windows, set operations, recursion, and writes with `FROM`, `USING`, `ON CONFLICT` and `WITH`.
  They used partial, descending, covering and range-routed indexes, and a transaction's own writes. A third ran with invariants, with all temporary data on disk, while the shards were split.
- 1,550 joins and scans of skewed tables with limits and ties. Some of those fell back on another plan, or switched to a hash join.
- The binary formats of about 35 types, as results, as parameters with random damage, and through `COPY`. They differ only in the unused bits of NaN and the infinities, and in ignoring some flags.
- Literals that the plan cache turns into parameters, time zones in pushed-down expressions, and settings that would change an answer, which are all refused.
- By reading alone: the retry of a scan after a change of leader, and the reuse of buffers under a spill.

**Where PostgreSQL 15 is wrong, and we are not:** it drops the fraction of `'1:30 1.5 day'::interval`, and takes `(b.k < ANY (a.empty)) IS NOT NULL` to undo a left join with `b`.
