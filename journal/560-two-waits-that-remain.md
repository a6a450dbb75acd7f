# Two waits under a schema change remain

Status: current. [Journal 1031](1031-bound-the-wait-of-the-last-round.md) bounds the second wait.

Neither loses a write or gives a wrong answer. Both were reasoned through, and no code was tried.

**The end of a rewrite.** The table is offline for one version, which lasts until no node has the one before. Without that, nodes would serve both primary indexes at once, and a node with the new one would have to maintain the old.
That needs the inverse of the conversion, which `USING` does not have in general. The wait could be cut to a round trip by switching at a fence on the shards, and not by leases. That is a new protocol.
`TestKnownBugARewriteHoldsUpWritesAtItsEnd` shows the wait.

**The last round of a unique index's validation.** A write that meets a prepared write of its value cannot know whether both will commit. It can ask for another scan, as it does in the first two rounds, but writers that keep meeting would then keep the build from ever ending.
It can fail the build, but for a duplicate that may never exist. Or it can wait for the other's outcome, which is usually one round trip. We keep the wait.
`TestKnownBugWritesOfOneValueWaitInTheLastRound` shows it.
