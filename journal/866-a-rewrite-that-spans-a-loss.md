# A rewrite that spans a loss fails

Status: current.

**How it showed.** An `ALTER TABLE` was copying a table when `--trust-disk` gave up writes. It went on, and the table switched to a copy that could lack rows which the original still had.

**The cause.** [780](780-distrust-indexes-after-an-accepted-loss.md) marks only secondary indexes, and the copy is a primary one.

**The fix.** Before it commits, the job fails with XX002 if a loss has been noted since the copy got its id. The table stays as it was.

**The test.** `TestARewriteThatSpansALossFails`.

**The cost.** The statement must be run again. A loss that is noted after the job has begun to commit is like one just after the switch.
