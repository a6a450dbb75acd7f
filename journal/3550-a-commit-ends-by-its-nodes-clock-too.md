# A commit ends by its node's clock too

Status: current; [6310](6310-count-a-lease-from-elapsed-time.md) mends what it left.
Subject: Time (bug).

**How it showed.** A reading of the code: [3391](3391-a-lease-ends-by-its-holders-clock-too.md) left it. No seed has shown it.
P3a says that a node whose lease has expired refuses writes. The checker takes that to be a period and 100 ms after the node was cut off from etcd.
It reports a commit whose timestamp is above the snapshot of a transaction that began later than that.

**The cause.** Every attempt of a commit carried the end of the lease in cluster time. If that time had stood still for a second since the last renewal,
the end was a second late. A commit that got its hold just in time, and then waited for a leader or for another commit, was admitted in that second.

**The fix.** Each attempt now carries no later an end than the present time plus what is left of the lease by the node's own clock. Pushed updates do too,
and a leader that asks for the node's lease gets the same answer. The shards refuse a late attempt as they always have, before anything is written, so no commit that succeeded is reported as failed.
While cluster time runs, the two ends differ only by the drift. It costs two more readings of the clock for each attempt, which we did not measure. No message changes.

**What is left.** Both cases are safe, since all nodes judge the lease by the same time, but the simulation would report them. Both need a node that renews its lease and is then cut off from etcd while time stands still.

- An attempt is sent while time still stands, and is then delayed until the period is over. Its end was fixed when it left.
- Time stands for more than a period after the cut. A commit that was admitted in time is then a nanosecond above the snapshots that follow the period, and is acknowledged once time runs again.

**Turned down.**

- To fail a commit whose answer comes after the period. It has happened by then.
- To lower the end when an attempt is sent again under its ID. An earlier copy may still arrive.
- To let a node count on from the time quorum's value. That value is the timestamp limit, which no Earliest may pass until a timekeeper has raised it.
- To have no time at all while the quorum is ahead of the node's sample. That would cover both cases, but reads that succeed today would wait or fail until the next timekeeper.

**Test.** `TestACommitEndsWithTheLeaseByItsNodesClock`, whose switch puts the lease's end off by a period. Without the fix, both its insert and its pushed update commit.
What is left has no test.

`TestALeaseLastsOnlyAPeriodByItsHoldersClock` of 3391 was also run without its fix, and failed: the lease never ran out.
