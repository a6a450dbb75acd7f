# IF NOT EXISTS does not wait for a job that waits for it

Status: current.

**How it showed.** A transaction updated a row, and then ran `CREATE INDEX IF NOT EXISTS` with a name that another's `ALTER TABLE ... ADD z serial CONSTRAINT ... UNIQUE` was adding. Neither ever ended.

**The cause.** Since [555](555-if-not-exists-waits-for-what-it-finds.md) the statement waits for the job. The job's fill waited for the row, and the search for deadlocks follows only waits for locks.

**The fix.** A transaction that may hold locks gets 55006 instead, if the name's table is being altered. It still waits for a plain build or drop, which locks no row.

**Test.** `TestIfNotExistsDoesNotWaitForAJobThatWaitsForItsLocks`.

**The cost.** The error also comes when the alteration would not have needed any of the transaction's locks.
