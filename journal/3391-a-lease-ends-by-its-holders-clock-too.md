# A lease ends by its holder's clock too

Status: current.
Subject: Time (bug).

**How it showed.** CI ran the simulation's kept seed 1270 at 0ec0c02b. A node served 2.4 s after it had been cut off from etcd, with a lease of 2 s. No answer was wrong.

**The cause.** The timekeeper had stopped. A new epoch of the time quorum then began seconds ahead, at a restarted member's limit. Every node's time stood at that value for 1.8 s, until the next timekeeper went on from it. The lease was renewed meanwhile.

**A wrong guess.** This is the third way in which cluster time stands still, after [2814](2814-cluster-time-stood-still-in-a-cold-start.md) and [3388](3388-a-cold-start-asks-for-expired-samples.md). We had mended each by itself, and had turned down the fix that covers them all.

**The fix.** A node gives no hold later than a period after it last asked for its lease, by its own clock. As a rule the lease has ended by then anyway. It costs one more reading of the clock for each hold, which we did not measure.

**What is left.** A commit that has its hold is judged by cluster time alone. If it is delayed just then, it can still succeed a little after the period. That is safe, but the simulation would report it. [3550](3550-a-commit-ends-by-its-nodes-clock-too.md) mends most of that.

**Test.** `TestALeaseLastsOnlyAPeriodByItsHoldersClock`. The seed takes another course with the new code, so it proves nothing by passing.
