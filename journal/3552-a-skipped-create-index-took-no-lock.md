# A block whose CREATE INDEX was skipped kept no writer out

Status: current. Open.
Subject: Bugs that independent checks found.

**How it showed.** Seed 1799536600372 failed on the code of [3550](3550-a-commit-ends-by-its-nodes-clock-too.md). A block ran `DROP INDEX IF EXISTS i; CREATE INDEX IF NOT EXISTS i ON t (n)`,
and then read the table twice. The second read had 19 more rows. In PostgreSQL, `CREATE INDEX` keeps writers out even if it is skipped.
A block that goes on to move or copy the rows could lose a write.

**The likely cause.** The logs show no job for that block's index, so the `CREATE INDEX` must have been skipped. Another block had committed an index of that name four seconds earlier.
So the `DROP` probably came before that commit and found nothing, and the `CREATE` after it. `createIndex` then returns without an edit, and a block that has changed nothing takes no lock before its rows.
We have not reproduced that by hand.

**Not fixed.** It was found too late to test a fix. A skipped `CREATE INDEX` could count as DDL on its table, but then migrations that change nothing would begin to lock. `LOCK TABLE` first avoids it.
