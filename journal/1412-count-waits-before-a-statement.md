# `statement_timeout` did not count the waits before a statement

Status: current.

**How it showed.** By reading ([journal 1290](1290-attempts-on-giving-way-and-deadlock-victims.md)): a request could give way to a late lease renewal, and then have its whole timeout. So could a large message that had waited up to 30 s for memory.

**The cause.** Both waits are in the connection, before the session starts its timer.

**The fix.** They run under that timer (`Session.Await`), which ends them and leaves the statement the rest of its time.

**The test.** `TestTheTimeThatARequestGivesWayCountsTowardItsTimeout`. The wait for memory has no test of its own.

**The cost.** One more timer for each request of a session that has a timeout.
