# A deadlock through a job was never found

Status: current.

**How it showed.** In an independent check, a session held an advisory lock, as migration tools do, and added a column with a volatile default. The job waited for a locked row. That row's holder then asked for the advisory lock. Both waited for good.

**The cause.** The search of [1051](1051-deadlocks-of-advisory-and-row-locks.md) left out the waits of jobs, and nothing told other nodes which session waited for a job.

**The fix.** A session that has advisory locks takes one more, shared, while it waits for such a job. Its key names the table's primary index. The search counts a job's wait for a row in that index as a wait of that lock's holders.
The one that waits for the advisory lock gets 40P01, so the migration goes on. `CREATE INDEX IF NOT EXISTS` does the same while it waits for another's `ALTER TABLE`.
A session's number in the job's record would have outlasted the session, and could have given a false 40P01. No message or stored format is new. Both sessions must be on upgraded nodes.

**The test.** `TestADeadlockThroughAJobCostsOneStatement`.

**The cost.** Two more writes to etcd for such a statement, and a row in `pg_locks`.

**What is still open.** `ledgerline.wait_job` says nothing of its wait (since fixed: [1570](1570-a-deadlock-through-wait-job.md)). Its caller can itself hold the row, so that no session in the cycle waits for an advisory lock, and none searches. No fix was tried.
