# Restarts ended a retained snapshot early

Status: current.
Subject: Transactions, isolation and locks (bug).

**How it showed.** An independent check retained a snapshot for 45 s, and restarted a lone node three times. It got 72000 after 22 s.

**The cause.** A cold start begins above the timestamp limit, which is about 9 s ahead. Only what it skipped beyond that limit was recorded as not having passed.

**The fix.** The record begins at the time when the limit was set. A time quorum whose members have restarted steps to the limit too, and now records that with its new epoch. That was found by reading, and has no test of its own.

**The test.** `TestRestartsEndNoRetainedSnapshotEarly`.

**The cost.** The records err toward keeping: old versions can stay some seconds longer after a restart.
