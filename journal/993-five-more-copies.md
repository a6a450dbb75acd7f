# Five more ways in which a migration lost a write

Status: superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks.

**How it showed.** In each of these blocks, another's acknowledged write was in neither the copy nor the original. In PostgreSQL the lock of the first `ALTER TABLE` keeps it out.

- The copy was `ALTER w TYPE bigint USING v`, and `DROP v` followed.
- The block copied `v` to `w`, and put it back by `ALTER v TYPE bigint USING coalesce(w, v)`.
- The copying `UPDATE` found no row, and a job then dropped the column.
- The block altered and copied a table, and emptied it by `ON DELETE CASCADE`.
- The block altered a table, and one statement both copied and emptied it.

**The cause.** [820](820-a-migration-around-a-job.md) took only a scan for a read, only a `USING` that ignores its column for a discard, only a written row for a copy, and only a later statement's scan for a second read.

**The fix.** A job that computes one column from another counts as a read at its end, and as discarding the first. Any statement that writes counts as a possible copy.
A foreign key's search counts as a second read, and so does a table in the `FROM` of a statement that writes.

**Test.** The cases of `TestAMigrationAroundAJobLosesNoWrite` on a copy by a job, of no rows, a cascade, one statement, and `coalesce`.

**The cost.** These blocks now fail with 40001 or 2D000 if another has written the table, and keep the original.
That includes a harmless `USING price * rate` after the block has read the table and written. Its conversion stays, beside the old values in `former_column_N`.
