# A refill brought a deleted row back under another key

Status: superseded by [1730](1730-a-blocks-jobs-stay-hidden.md) and [1751](1751-ddl-makes-a-lock-due.md): a block that works on rows now takes locks.

**How it showed.** A block altered a table and copied it. Another deleted a row, and the block's `INSERT ... SELECT` from the copy brought it back ([1340](1340-breaking-the-fixes-between-commits.md)).

**The cause.** The commit knew such a row only by its primary key, which differs if the table has none, if it is generated, or if the block has converted it.

**The fix.** An `INSERT` whose statement also reads a table counts as a `DELETE` does: if the block has read and altered the target, the commit checks that nobody has deleted from it since (`Plan.Refills`).
A view, a subquery and a `WITH` count. `MERGE` is not supported.

**Tests.** `TestARefillBringsNoDeletedRowBackUnderAnotherKey`, and `TestAMigrationSeedsATableBesideADeletion` for what must still succeed.

**The cost.** Such a block scans the table twice at its commit, and more if it has run a job. It fails with 40001 or 2D000 beside any deletion from that table, a write that it then read, or any write between its first read and its last job.
It gets 72000 if that read was more than `--retention` before its first DDL.
The source need not be a copy, so this includes a seed with `WHERE NOT EXISTS (SELECT ...)`, or with a subquery in `VALUES`. Plain `VALUES`, with or without `ON CONFLICT`, and `generate_series` are as before. No format has changed.

**Open.** A row that the client reads and sends back, as `VALUES`, parameters or `COPY`, is still known only by its primary key.
Under another key it looks like a seed. To check after every insert would close this, but would fail those seeds too. That was not tried.

**An independent attempt to break it** tried savepoints, prepared statements, a rename, a job, a materialized view and writes in `WITH`. One got through: rows returned by an upsert of the copy.
So any second use of a table in the statement now counts, and the test has that case.
