# A loop skips a row that it has written

Status: superseded by [4200](4200-work-in-the-order-of-postgresql.md).
Subject: Functions and triggers (bug).

**Found by** an independent check of [3534](3534-for-update-returned-a-rewritten-row.md). A loop over three accounts `FOR UPDATE` paid a fee to the last, and then never visited it. It is **open**.

**The cause.** A locking scan passes over the rows that the transaction has written since it began, as PostgreSQL's does. But our loop takes one row at a time, and PostgreSQL's fetches ahead. On PostgreSQL 15, a loop over 70 rows visited all if its body wrote row 3 or 10, and 69 if it wrote row 11 or 60. That fits a first fetch of 10 rows, and 50 from then on.

**Considered, and not tried.** Never to skip in a loop would differ from PostgreSQL beyond the tenth row. To fetch ahead as it does is the right rule. But that changes which rows a loop with `EXIT` locks, when its select list runs, and how many wide rows it holds, and there was no time to check those.

**Also open,** from the same check, and untried:

- `FOR UPDATE` returns a row that was written through a `STABLE` function, or by a trigger or default of an `INSERT … SELECT`.
- It does not run its list for a row that it skips, as when a join repeats one. PostgreSQL runs the list first.
- Under a foreign key's action, a row trigger's `WHEN` sees what a `BEFORE` statement trigger wrote.

**The test** is `TestKnownBugSomeCornersDifferFromPostgres`. It has the loop, the `STABLE` function and the `WHEN`.
