# A migration around a job loses no write

Status: superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks.

**How it showed.** A block copied a column, ran `CREATE INDEX`, and dropped the original. What others wrote after the copy was acknowledged, and then gone.
So it was if one `ALTER TABLE` both dropped the column and needed a job, or if the block altered a table, copied it and emptied it with `DELETE` or `UPDATE`.

**The cause.** A job commits the block so far, and the reads that [710](710-a-migration-loses-no-write.md) validates were forgotten. A job that drops validated nothing.

**The fix.** The next transaction inherits the reads. The shards validate from the end of the last job. The time before is divided into intervals, and if the table is discarded, the gateway scans it at their ends:
the only newer rows must be those of the block's own commit, and the count must agree. Across a job that sets volatile defaults it compares values, and across a rewrite both primary indexes.
A row that came and went in between is noticed when a scan returns it. See internal/table/carried.go. No format has changed.

After a possible copy, an `ALTER TABLE` that needs a job leaves its `DROP COLUMN`s to a commit after the job. If they cannot wait, or a `USING` ignores its column, the job copies the old values to a column that this commit drops (internal/sql/discard.go).
A block that has altered and read a table cannot delete a row that is newer than that read, or change its old columns.

**Test.** `TestAMigrationAroundAJobLosesNoWrite`.

**The cost.** Such a migration fails with 2D000 if anyone has written the table, and keeps both the copy and the original. Its commit scans the table twice for each interval, through the gateway, while the table is in service.
A block that has read a table holds garbage collection back from its first job to its end. Others see the column with the old values while its job runs.
After a possible copy, these get 25001 even if nobody else writes: a job that discards a column and is detached, or must both keep the old values and validate a foreign key; and `DROP TABLE` or `TRUNCATE` in a cluster of format version 2, where they are jobs.

**What failed.** Counting the newer rows was not enough, since another's update of a row that the block had written left the count as it was. The test showed that.
Refusing a `USING` that ignores its column failed `TestRandomMigrationsOnPostgres`.
Validating at each job's commit would have been simpler, but would hold up a table's writers for a scan, in every block that builds an index.

**Not covered.** A copy and a drop in different blocks, as in PostgreSQL.
