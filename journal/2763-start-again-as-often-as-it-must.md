# A build starts again as often as it must

Status: current. Part of the bug is open.
Subject: Index changes: schema leases, jobs and uniqueness.

**How it showed.** It was a known bug ([1030](1030-start-a-build-again.md)). After a fourth write had left out its entries, a build of fit rows failed, with 55P03 or 54000.

**The cause.** The restarts were limited to three, so that a retry would end. But the error only told the client to run the statement again, which is the same retry.

**The fix.** There is no limit. A build cannot loop by itself, since each try has new gates, and only a newly committed write can fail one in that way. A row that is at fault is met by the next backfill, which fails for good.
[Journal 2762](2762-a-write-leaves-a-doubt.md) removes the commonest cause of a restart.

**The test.** `TestABuildOfFitRowsStartsAgainAsOftenAsItMust`.

**The cost.** If every try meets a commit that is too large for the index, the build goes on until it is cancelled, or its `statement_timeout` ends it. `ledgerline.jobs` shows the cause only during each rollback.

**Still open.**

- A written row whose expression takes over a second fails the build. It cannot be told from one that never ends, which a new backfill would work on for ever. `TestASlowIndexThatIsCatchingUpGivesWayToAWrite` demands that failure.
- An `ALTER TABLE` whose client is lost has no gateway to submit it again.
- A block gets 40001 if such a write comes after its build.
