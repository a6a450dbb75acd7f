# A `REVOKE` from several users could stop half way

Status: current.

**How it showed.** An independent check ran `REVOKE SELECT ON t FROM` eight users with a short `statement_timeout`. It got 40003, and seven of them kept the privilege.
`GRANT` and `DROP USER` worked the same way, and the loss of the gateway would have stopped them too. In PostgreSQL each takes effect whole or not at all.

**The cause.** Outside a transaction block, the change to each role was a job of its own, and the gateway submitted one after another.

**The fix.** A statement about several roles is a transaction, as a `DROP` of several tables is, and so one job.

**Test.** `TestAStatementAboutSeveralRolesIsOneJob`.

**The cost.** None. A cluster of format version 2 has no such transactions, and still runs a job for each role.
