# A bulk job keeps a footprint, and has its statement's result or fails

Status: current.
Subject: Transactions, isolation and locks.

## The problem

A job stored its statement as text, and each batch bound and judged it anew ([4941](4941-bulk-jobs-commit-their-cursors.md)). So a batch saw what earlier ones had
written through actions and triggers, and took each name in its newest meaning. The job ended as done. Three narrow checks stood against that, all about the job's own table.

## The rule

A plain statement has one meaning and three phases: its snapshot; each row, with its BEFORE triggers; and then all actions and AFTER triggers. Batches interleave the phases.
That is harmless if no table is read in one phase and written in another, and nothing that is used changes its meaning. `change/footprint.go` has the argument.

The job's record has a *footprint*: a digest of each object, and the phases in which each table is read and written. It begins with the plan's. A batch adds what its routines have used,
by compare-and-swap and before its commit. That costs a write to etcd only when the footprint grows, which is a few times in a job.

A table that is read and written in one phase, such as a counter, is safe if the batches take turns. The owner then runs one turn at a time.

## Options

| Option | Why not |
|---|---|
| One digest of the plan | A function's body names tables and other functions, which the plan does not know. |
| Find those by the words of the body | It misses dynamic SQL, and takes variables for tables. |
| Compare each batch's reads with its own writes | One batch may only write a table, and another only read it. `TestBatchesThatClashOnlyTogetherFailTheJob` has that case. |
| Keep the footprint in the cursors | Tasks would learn of each other only at the end, after the wrong rows have changed. |
| Read all subqueries at the job's first snapshot | It would be exact for them, but pins history for as long as the job runs, and does nothing for triggers. |
| Refuse all routines | Audit triggers and counters have a right answer. |

The first guess was that only the condition and the values matter. But a BEFORE trigger that spares rows with children is the same mistake as a subquery,
and an AFTER trigger that sums the table would log other sums.

Some things are refused from the plan alone: a statement trigger, a volatile subquery that should run once, a list from `LIMIT` without `ORDER BY`, and a key of the table
on itself whose action sets a column that the statement uses. An expiry stands for no one statement. It is never refused, and has a footprint only to take turns.

## Costs

- The rule is by table, so it refuses some jobs that were right: a BEFORE trigger that archives a row's cascaded children, or an AFTER trigger that reads or updates the job's own table.
- DDL that is harmless to one statement, such as a new column of its table, fails its job. Index changes and comments do not.
- A job whose routines read and write one table runs one turn at a time, and not four on each node.
- A job that began before format 8 has no stored footprint. Each of its turns checks only its own batches.

## What is left

[6950](6950-a-bulk-job-read-through-a-key.md), [6951](6951-a-bulk-job-lost-a-setting.md) and [6953](6953-a-bulk-jobs-batches-broke-ties-differently.md) extend the rule to keys, settings and ties.
A function that a user creates during the job can take over a call of a built-in one inside a routine's body.
