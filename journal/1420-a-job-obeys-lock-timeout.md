# A job obeys its client's lock_timeout

Status: current.

**How it showed.** A `CREATE INDEX` that was queued behind another's commit of DDL waited without limit under `lock_timeout`. So did a `COMMIT` with DDL, and a volatile default that met a locked row.

**Cause.** These wait at the owner, which did not know the setting.

**Fix.** The job's record carries it. While a job has changed nothing, the owner fails it with 55P03 once another has been in its way for that long. The failure is a compare-and-swap on the record, so it cannot hit a job that has begun.
A fill gives the timeout to its transactions, and is rolled back as after any other failure. A detached job has no timeout, because nobody waits.

**Tests.** `TestAQueuedJobObeysLockTimeoutUnlessItIsDetached` and `TestAVolatileDefaultObeysLockTimeout`.

**Cost.** DDL under a short `lock_timeout` can fail where it used to wait, and a fill can do so late in its work. The record has a new field, so this needs format version 5. A new owner starts the timeout again.

**What it does not bound.** A job that has begun and meets another's reservation goes on waiting, since its rollback would have to wait for that too. So does one that waits for leases, a slow commit or a split ([journal 1033](1033-what-a-schema-change-waits-for.md)).
A volatile default still waits for a locked row, as `ALTER TABLE` does in PostgreSQL.
