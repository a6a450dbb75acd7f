# A postponed DROP COLUMN changed what its statement did

Status: replaced by [1610](1610-half-an-alter-table.md).

**How it showed.** After a possible copy, `ALTER TABLE t DROP IF EXISTS z, ADD z ...` with a job succeeded and left no column `z`. So did `DROP v, ADD IF NOT EXISTS v`.
A new constraint or sequence got another name than in PostgreSQL, and a check that was dropped with its column refused the converted rows. A column named `former_column_N`, as a failed attempt leaves, gave 25001.

**The cause.** [820](820-a-migration-around-a-job.md) moved the drops behind the job whenever both halves were valid statements.

**The fix.** They move only if the table ends with the same names, and the job has no more constraints to meet. Otherwise the statement runs as it was written, beside a column that keeps the old values. That column takes a name that is free.

**Test.** The cases of `TestAMigrationAroundAJobLosesNoWrite` that compare a statement's outcome with and without a copy.

**The cost.** Such a statement rewrites the table, or gets 25001 if it must also validate a foreign key.
