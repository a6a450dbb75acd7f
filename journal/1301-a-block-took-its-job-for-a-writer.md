# A block took its own job for another writer

Status: current.

**How it showed.** Random blocks ran with no writer at all. `SELECT * FROM t; ALTER TABLE t ADD n serial; UPDATE t SET v = 5 WHERE id = 1; COMMIT` mostly failed with 2D000, saying that another had written the table.

**The cause.** The update took its row early from the job's last commit, whose outcome the shard had not heard yet. A tentative row counts as newer than any read.

**The fix.** A block that has altered a table, or is about to run a job, waits for those outcomes before it compares versions.

**Test.** `TestABlockDoesNotTakeItsOwnJobForAnotherWriter`.

**The cost.** One more call at such a commit, if it has a tentative row.
