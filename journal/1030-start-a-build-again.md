# A build starts again when a write has left out its entries

Status: current. Part of the bug is open. [Journal 2763](2763-start-again-as-often-as-it-must.md) lifts the limit on restarts.

**How it showed.** An insert of 69,000 small rows, whose entries in a new index took 138 MB, failed the build with 54000. Every row fitted the index. By reading, so did a commit that found no memory for the index's expressions.

**Cause.** Such a write may not be refused, so it commits without its entries and objects at the gate. Every objection with an error failed the build for good.

**Fix.** These objections are marked as inconclusive. The index is rolled back as after any failure, so no rule of the gate changes.
The version that removes it adds it again under a new id, and the job begins a new backfill. An `ALTER TABLE` has its ids in its target definition, so its gateway submits the statement again.

- One failure may overwrite another at the gate. If an inconclusive one hides a real one, the new build finds the row, if it is still there.
- The owner's watch on the old gate may report late. It can no longer fail a job that has moved on to another index.
- The key of a dropped index's record now ends in its version. A job's second record would have overwritten its first, and left a pin for ever.
- The mark is the error's hint, so no format changes. An owner of the last release fails the build, as it did before. It also drops the job's count of restarts, which is harmless.

**Tests.** `TestWriteTooLargeForANewIndexFailsNeitherTheBuildNorTheWrite` replaces the test that asserted the failure. Those of [journal 1031](1031-bound-the-wait-of-the-last-round.md) cover a unique index, the pins and `ALTER TABLE`. No test covers the lack of memory.

**Cost.** The backfill is done again. `ledgerline.jobs` shows the error during the rollback, and then the build from its start.

**Still open.** The fourth such failure is final, because a retry must end. A detached `ALTER TABLE` has no gateway to submit it again, which [journal 1422](1422-a-detached-alter-table-starts-again.md) fixes.
A row whose expression takes over a second still fails the build, since that cannot be told from one that never ends.

**Not built.** The job could replay only the missing entries from the side logs. That needs the pins until every gate has closed, and a new kind of objection that an older owner would ignore, and then publish a short index.
