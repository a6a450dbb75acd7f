# A restarted node waits out the timestamp limit: an attempt that was not kept

Status: superseded by [1710](1710-a-fixed-quorum-of-registers.md).

**What was built.** A node read the timestamp limit when it started, since no time that it had before can be higher. Until its own time had passed that, it gave no answer as a witness.

**How that failed.** `TestKnownBugANodeThatRestartsForgetsTheTimeThatHasPassed` no longer showed the bug. But as a gateway, the restarted node still had a quorum confirm a time that was 6 s behind.

**The second version** also left the node's own time unconfirmed until then. That closed both cases, in the clock alone.
It passed seeds 1, 2 and 4 of the simulation (seed 3 was stopped unfinished), `TestServiceResumesWhicheverNodeIsKilled` and `TestARollingRestartFailsNothingOnTheOtherNodes`.

**Why it was not kept.** No test failed, but most were not run, and nobody else checked it. Its cost comes close to the 10 s after which a statement gives up.

- After a restart, a node confirmed no time for 9.0 s, although it had reported that it was ready.
- In a rolling restart, the next node then stops while the last is no witness yet. Statements on the *other* nodes waited for up to 7.8 s with three nodes, and 7.0 s with six, in one run each.

A node would have to wait before it reports that it is ready, which makes every restart 9 s longer. That was not built.
