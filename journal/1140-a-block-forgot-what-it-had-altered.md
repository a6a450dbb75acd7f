# A block forgot what it had altered

Status: current.

**How it showed.** Random migrations ran here and on PostgreSQL, with another client's write in each gap. About one block in seven lost that write where PostgreSQL's locks keep it out:

- The block's first statement was a job, or a job had committed it, or it only referred to the table. The block then copied the table, and overwrote or deleted the newer row.
- The block had only locked the rows, and a job released those locks.
- The client held the copy, and a job discarded the column before anything was written.
- A `USING` kept only a part of its own column, as `split_part(name, ' ', 1)` does.
- The write was a deletion. The block emptied the table and filled it from the copy, so the row came back.

**The cause.** [820](820-a-migration-around-a-job.md) inferred that a table was altered from the present transaction's private schema, or from a read that came before the job. It looked only at the rows that the block replaced, and trusted any function of one column.

**The fix.** The block keeps the set of tables that its DDL would have locked in PostgreSQL, to its end. A table whose rows it had locked before a job is treated alike.
A read of an altered table is a possible copy. Only a cast that loses no more than a later write would counts as keeping a column's values. A transaction that deletes from such a table, after another read of it, commits only if every row of that read is still stored.

**Test.** `TestAMigrationRemembersWhatItHasAltered`.

**The cost.** These blocks fail with 40001 or 2D000 beside such a write, and keep the original. One that deletes scans the table twice at its commit, and twice more for each interval before a job, in which any write fails it.
After a possible copy, a `USING` that is not such a cast keeps the old values in a column of their own during its job. It gets 25001 with no writer at all if it is detached, must validate a foreign key, or runs above `READ COMMITTED`.

**What failed.** Failing a block that deletes for any write to the table also refused the harmless deletion in `TestAMigrationAroundAJobLosesNoWrite`.
