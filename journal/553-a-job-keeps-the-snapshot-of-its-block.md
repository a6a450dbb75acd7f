# A job does not replace the snapshot of its block

Status: current.

**How it showed.** A `REPEATABLE READ` block read other rows after its DDL than before. Transactional DDL had cured that for `CREATE TABLE`, but not for a statement that runs as a job, such as `CREATE INDEX` on a table with rows.

**Cause.** Such a statement commits the transaction so far, and the block's next statement began a new one, with a new snapshot and an empty read set.

**Fix.** A transaction that keeps to one snapshot is not committed. If it has only read, it stays open beside the job. Otherwise the statement is refused with 25001: the old snapshot would miss the committed writes, and the job could wait for the block's own locks.

Where the job does commit the block's work, it used to close the cursors `WITH HOLD` too. It now computes their rows first, as any commit does.

**Test.** `TestAJobDoesNotReplaceTheSnapshotOfItsBlock`.

**Cost.** A migration at those levels that writes, and then builds an index on a table with rows, must commit in between.
