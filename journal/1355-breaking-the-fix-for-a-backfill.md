# Breaking the fix for a backfill's new column

Status: current.

An independent check attacked journal [1345](1345-a-backfill-overwrote-its-new-column.md), and more briefly 1340, 1331 and 1333. It compared answers with those of c440a16.

**A new bug: a dropped default.** A block added a column, gave it a default and ran a job. Another client inserted a row without naming the column. The block dropped the default, filled the column, and failed with 2D000.
The commit had looked only at the column's last definition. It now counts each default that the block has published since its read (`TestABackfillReplacesTheValueOfADroppedDefault`). So any insert joins 1345's open case if the column has had a default, even one that names the column after the default is gone. To record when it was dropped would narrow that.

**An old bug, met by chance: concurrent `CREATE TYPE` hung, and used up the cluster's ids.** An enum needs two ids in a row, and drew until it had them. Waiters get the counter in strict turns, so none of them ever did.
Twelve sessions used 77 million of the 2 billion ids in about half a minute. A session now sleeps for up to a millisecond, at random, before it draws another pair (`TestSessionsCreateEnumsAtTheSameTime`).

**Two more costs of 1345.** In both the backfill fails at its commit, no write is lost, and the writer has not named the column.

- The writer deletes a row and inserts its key again, so that a `serial` column gets another value. That looks like an update of the column.
- The block's first read aged beyond `--retention` before its first DDL, and it replaces a value in another's newer row that is not the column's initial one, such as a later `now()`. The error is 72000. To go on without the comparison could lose a write.

**Ways around.** Two blocks still overwrote a write, and both are in 1345's open case: a rewrite for another column came after the write, or the block gave the column a default after another's insert.
Upserts, repeated updates, savepoints, row locks, a changed key and a replaced column did not get around it.

**What held.** About 1,000 random blocks gave no panic and no new failure, with no writer or beside writers of old columns. They had enums, defaults, rewrites, dropped columns and savepoints.
A few extreme logarithms and `SIMILAR TO` patterns gave the same answers as before.
