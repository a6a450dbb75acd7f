# A job's failure invited a retry of what was committed

Status: current.

**How it showed.** In `BEGIN; UPDATE t ...; ALTER TABLE t ...` beside a `CREATE INDEX`, the `ALTER TABLE` committed the `UPDATE` and then got 40001. A retry loop that ignores the error of its `ROLLBACK` applied the `UPDATE` twice.

**The cause.** 40001, 40P01 and 57P03 became `2D000` only where the error also ended the block.

**The fix.** They also do for any statement that needs a job, in an explicit block of which a part is committed. The message lists that part.

**Test.** `TestADiscardingAlterThatFailsLeavesTheTableAsItWas`.

**The cost.** A client that would retry only that statement, from a savepoint, sees `2D000` too.

**Left as it is.** A later statement that needs no job keeps its code. It has itself written nothing, and the `ROLLBACK` reports what stays.
