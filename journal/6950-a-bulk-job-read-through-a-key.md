# A bulk job read its own writes through the check of a key

Status: current.
Subject: Transactions, isolation and locks (bug).

An independent check found it in the rule of [6100](6100-a-bulk-job-keeps-a-footprint.md). An `AFTER DELETE` trigger with `ON CONFLICT`, or with a handler around the insert of a child,
left other rows than the statement would, and the job ended as done. So did a `BEFORE` trigger that asked for its depth under a cascade of the table on itself.

The footprint took an insert and an action for mere writes, but both look at rows. Now:

- An insert that may go on after a duplicate reads its table. So does a routine's search for children that restrict a delete.
- A foreign key's search for a parent, and an action's for children, count against writes that add or remove rows or change a key that is referred to.
- A delete that cascades to the `BEFORE` triggers of its own table is refused. The cascade reaches rows which the statement would have reached first.

To count every check as a read would have refused the commonest triggers: a history table that refers to the updated row, and a log that is written in both phases.

**The cost.** Batches take turns if a routine inserts into a table with a key under a handler, or with `DO NOTHING`. The rule is by table, so it refuses a `BEFORE DELETE` trigger that logs into a child with an action.

**What is left,** from a reading: a `BEFORE` trigger that changes the primary key does not count as changing a key.

`TestABulkJobCountsTheCheckOfAKeyAsARead` is the test.
