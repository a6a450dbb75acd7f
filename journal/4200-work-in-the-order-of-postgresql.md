# A statement that can reach a routine works in PostgreSQL's order

Status: current.
Subject: Functions and triggers.

**The problem.** A routine can tell when it is called, since it writes and sees the latest writes. Five known bugs had that one cause ([3532](3532-a-condition-saw-its-own-action.md), [3534](3534-for-update-returned-a-rewritten-row.md), [3642](3642-a-loop-skips-a-row-that-it-has-written.md)). The worst was a loop over locked accounts that skipped one which it had paid into. Each earlier fix imitated one effect of PostgreSQL's order, and the next check found another.

**The rule.** Where a routine can tell, do the work in PostgreSQL's order. Elsewhere, keep the plans and the batches.

## Locks

`FOR UPDATE` asks, as it passes each row on, whether the transaction has written that row since the statement began. It does not matter who has: a function, a trigger or a default. If the select list can reach a routine, the lock computes it: for one row, before locking that, and again if the row has changed.

| Option | Why not |
|---|---|
| Look again after a volatile list, as 3534 did | It missed `STABLE` wrappers, triggers and defaults, and did not run the list for skipped rows. |
| Lock one row at a time wherever the statement has a routine or a trigger | A batch of 1,000 jobs on a table with an `updated_at` trigger would take 1,000 round trips. No routine can see a lock that is taken early, so only the question must come late. |

A volatile condition had the same fault, which no list had: `UPDATE … WHERE total() < 5` judged a whole batch before it wrote the first row. Such a statement now takes one row at a time too.

3534 rejected the list beneath the lock, since it runs for rows that `SKIP LOCKED` passes over. That is so in PostgreSQL, and a program that was tested there expects it.

## Loops

A loop's query computes 10 rows ahead, and then 50 at a time. The buffer is an operator of the query, and not a part of the interpreter. There the last batch would run after the query had closed, and its body could alter a table that PostgreSQL calls in use. The operator's buffer also spills.

The first design always fetched ahead. But PostgreSQL does not for a cursor, nor in a procedure or a `DO` that is allowed to commit. A bare `DO` there skips the row that the same block visits after `BEGIN`. We follow that too, though we have no such commits.

## Foreign keys

If an action fires a trigger, its round runs parent by parent, and for each parent key by key.

| Option | Why not |
|---|---|
| A search for each parent | Without an index it scans the child table once for each parent. It also moves children twice where key 1 becomes 2 and 2 becomes 3. |
| One search, and sort its rows by parent | It has an old version of a child that an earlier action has written, as when two keys of one table refer to the same parent. |

So one search finds the children of all parents, and locks them. If one parent's child has been written since, its children are read again by primary key, or searched for if one has got another. At first that was always a search, and so a scan for each parent where two keys without an index named the same one. To delete 2,000 of 11,000 such parents then took 17.6 s on a busy machine, and now takes 0.8 s. Parents that take a later parent's key share a turn. PostgreSQL refuses such a statement, so there is no order to copy.

## What the generated test found

`TestStatementsThatReachRoutinesWorkInPostgresOrder` runs 490 seeded cases here and in PostgreSQL 15, and compares rows, errors and a log of calls. The 390 with locks, conditions and loops agreed at their first run. Those with foreign keys showed two more faults:

- An `AFTER` trigger for a statement was judged once, and fired last. PostgreSQL judges it at the end of each action, and queues it there in place of the earlier one.
- A child whose primary key an action had changed was missing from the table for the next child's trigger.

**What still differs.** Our `AFTER` triggers wait until all actions have run and the keys have been checked, and PostgreSQL's fire between the actions. The manual says so, and the test gives them a log of their own. To merge the two queues would run users' code before the statement's checks.
The test makes PostgreSQL read by index. Under a sort it may compute a `STABLE` list for all rows first, which no plan promises.

## Times

All statements of one query have its time as `statement_timestamp()`. So has `now()` in each transaction that begins within it, or it could be the later of the two.

## Not wrong answers

A view's column may be computed before it is used ([3324](3324-costly-columns-move-too.md)). That gives an error, or the earlier value of a setting, where PostgreSQL promises no order either. It has moved from the known bugs to the manual.
