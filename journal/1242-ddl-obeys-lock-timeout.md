# DDL's wait for another's change obeys lock_timeout

Status: current. [Journal 1420](1420-a-job-obeys-lock-timeout.md) fixes the case that was left open.

**How it showed.** An `ALTER TABLE` behind a slow `DROP INDEX`, and a `CREATE INDEX IF NOT EXISTS` behind a build of that name, waited without limit under `lock_timeout`. In PostgreSQL both wait for a lock.

**The cause.** They wait for the next version of the schema, with only the statement's deadline.

**The fix.** Both waits get `lock_timeout`, and end with 55P03. Nothing has been submitted by then. For the first, one timeout covers all the other job's steps. For the second it begins again with each version.

**Test.** `TestDDLThatWaitsForAJobObeysLockTimeout`.

**The cost.** DDL under a short `lock_timeout` can now fail where it used to wait.

**What is still open.** A statement that has become a job waits at the owner, which does not know the setting.
That needs a field in the job's record, or a gateway that can tell this wait from a job's others. Neither was tried.
