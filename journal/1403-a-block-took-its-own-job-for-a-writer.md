# A block with one snapshot took its own job for a writer

Status: current.

**How it showed.** After [1401](1401-a-client-brought-a-deleted-row-back.md), a `REPEATABLE READ` block that read a table, added a `serial` column and inserted a row got 2D000, with no other client.
With a rewrite in place of that column, it missed another's deletion after the job, and could bring the row back.

**The cause.** Such a block kept no intervals, so its tainted insert was checked against the first read. The fill's versions looked like another's, and after a rewrite the check scanned the former primary index.

**The fix.** A job that fills or rewrites a table ends that table's interval at every isolation level.

**Test.** `TestATaintedInsertAtOneSnapshotTellsItsJobFromAnother`.

**The cost.** The scans of that interval, as at `READ COMMITTED`. No format has changed.
