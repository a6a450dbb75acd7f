# NOWAIT gives up on an overdue commit

Status: current.
Subject: Transactions, isolation and locks (bug).

**How it showed, and the cause,** are in [2709](2709-nowait-and-a-commit-in-doubt.md).

**The fix.** A prepared commit may already have been acknowledged, so `NOWAIT` cannot fail at once: a client would be refused a row by its own last commit.
An outcome is *overdue* once any request has waited a second for it. From then on the leader skips the row for `SKIP LOCKED`, and names the holder in its redirect to any other impatient request.
A read's redirect says the same. The gateway then gives 55P03 for `NOWAIT`, or once `lock_timeout` has passed, also in the scan that chooses the rows to lock. A pushed-down update takes the ordinary way.
The replies use fields that a redirect left empty, so no format changes, and an older gateway just asks again.

**Still open.** `SKIP LOCKED` waits in a scan: `TestKnownBugAScanWaitsForACommitInDoubt`. To read the old version would tear a commit, or show an entry without its row.
Scans, lookups and the row cache would all have to leave those keys out. That was not tried: most such scans need the shard that is down anyway. [3365](3365-skip-locked-passes-an-overdue-commit.md) has since done it for scans.
A read below a join or a sort does not know that its rows will be locked. A lone insert waits in its commit, and so does a lone update that builds on the commit before that is overdue.

**Test.** `TestAnImpatientStatementGivesUpOnACommitInDoubt`.

**The cost.** The first request waits a second, and a read always does. In a failover, a statement with `NOWAIT` or `lock_timeout` can get 55P03 where it used to wait, even for a row that its filter would have rejected.
