# A sleep outlasted its timeout

Status: current.

**How it showed.** `TestStatementTimeoutCoversAllOfAStatement` failed once in CI, under the race detector. A `pg_sleep` that ended just after its `statement_timeout` returned its row.

**The cause,** by reading. The two timers were due at almost the same time. A context ends in a goroutine of its own, so on a busy machine the sleep can wake first and find it still open.

**The fix.** A sleep that ends after the deadline waits for the context to end. The test that failed is unchanged.

**The test.** `TestASleepThatOutlastsItsDeadlineFails` has a context that ends late.

**The cost.** None.
