# Breaking hidden jobs and table locks

Status: current.
Subject: Migrations and DDL in blocks.

An independent check of entries 1730, 1750 and 1751. It read for a hypothesis, and then tried that on three nodes, with PostgreSQL 15 as the judge.

## What held up

| Hypothesis | Result |
|---|---|
| Random blocks of DDL, DML and savepoints differ from PostgreSQL, or leave a wrong index | about 1,000 blocks, alone and beside finished or open writers: no wrong row or index |
| A table is skipped as empty, the block has deleted a parent, and an orphan arrives | the commit checks the deleted keys |
| A foreign key is validated at an old snapshot, after `LOCK TABLE` | it reads the present |
| A conversion reads a column that the block then drops, also for an open writer | a dropped column is still decoded |
| A load and `ROLLBACK TO` lose a hidden key or a volatile default, since `StageLoads` leaves out `References` and `Defaults` | writers go by the `Target` |
| A load mistakes rows that were locked, written and undone, or deleted and inserted again | no |
| A block outlives `--retention` four times over | its indexes, and an objection, are all there |
| A split or a backup beside a held job; 40 held jobs in one block | the split waits, and the backup has the old definition |
| A paused writer commits under a granted lock; a paused holder commits after a writer got in | 40001, and no lock, job or index is left |
| `COPY`, a subquery in a one-row write or a pipeline slips past the due locks | no |

## What broke

Random blocks found none of these four. Three are in the code that merges a table's statements into one Alteration, and need three or four
particular statements in a row. They came from asking what a merge forgets.

1. **A committed row was lost.** A write that a hidden conversion cannot take commits, and objects at the gate. The gates were read only at `COMMIT`.
   So the block read a copy without that row, stored it with `CREATE TABLE AS`, and then a second rewrite retired the first one's gate.
   We could have carried objections over to the new gates, but the block would still have got wrong answers until its end. Now it reads the gates once, when it takes
   its locks: no writer can object after that. A table that was altered as an empty one, and cannot be staged, fails at the same place.
2. **Wrong values were stored.** Conversions are composed by putting the earlier expression in place of the column. Between the two, a statement
   that changes no stored value can change the column's type. `timestamp`, then `timestamptz`, then `text` gave no zone, and a renamed label came out under its old name.
   The inner expression now gets the column's type. We had guessed that `integer` to `bigint` would show it, but there the outer operator decides.
3. **A `NOT NULL` column had a NULL.** A hidden `CHECK (a IS NOT NULL AND b > 0)` proves `SET NOT NULL` without a scan. If the check was dropped and `b` converted,
   its assert went, and nothing watched `a`. An assert that goes now leaves one for each of its other `NOT NULL` columns.
4. **A table was stuck for good.** `CREATE VIEW`, `ALTER SEQUENCE`, `DROP TYPE` and a detached statement waited for a staged table by watching the catalog's version, which no
   search for deadlocks sees. The block then waited for their locks, and all writers behind it. A due lock on every table that a statement touches would have
   had two `CREATE VIEW`s wait for each other, and a list of such statements would miss the next one. Now any statement that meets a staged table gives up its own
   locks, and waits in that table's queue. So does a detached `CREATE INDEX`: its job used to wait instead, and `wait_job` then closed the same cycle.

## What is left

- `ALTER INDEX` locks no table, so its job still waits for a staged one unseen. So can a detached job, if the table is staged between its statement and its start.
- `ADD CONSTRAINT f FOREIGN KEY ... NOT VALID, VALIDATE CONSTRAINT f` in one statement gets 42704. PostgreSQL accepts it.
