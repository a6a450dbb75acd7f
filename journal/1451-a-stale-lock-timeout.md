# `FETCH` and `COMMIT` went by an earlier `lock_timeout`

Status: current.

**How it showed.** In an independent check, `SET lock_timeout` did not bound the wait of a `COMMIT` or a `SET CONSTRAINTS` for a deferred key's parent, nor that of a `FETCH` from a cursor `FOR UPDATE`.

**The cause.** A transaction was told the setting only when a query or a write began.

**The fix.** It is also told after every statement.

**The test.** `TestLockTimeoutAppliesFromTheNextStatement`.

**The cost.** None.
