# Unit tests took a slow prepare for a failed one

Status: current.
Subject: Fault tests and the checker.

**Who found it.** CI, on a starved machine: `TestAWideAttemptEndsAsItsPrepareResultsSay` said `shard 13 answered ... Status:0`, after 36 s.

**The cause.** The fault is the test's. A leader answers `Unknown` if it is deposed before a prepare commits, or if that takes 15 s. A gateway then finds out. But `mustPrepare`, with which some thirty places set an attempt up by hand, gave up.

**A wrong guess.** We expected an election, and stopped the whole process again and again for up to 1.2 s. Twelve runs passed. Holding every node's syncs for 17 s at shard 13 gave the same message, twice in two runs. Which of the two CI met is not known.

**The fix.** After `Unknown` the helper waits for a later entry to apply, and looks whether the leader has the attempt. It sends the prepare again only if not. It cannot ask as a gateway does, since that would decide the attempt.
Any other answer still fails the test. With the syncs held as above, the test passes. The branch for a prepare that was lost has not been run.

**A lead that was wrong.** A new owner of a build waits only 200 ms to hear which nodes have scans, and by reading that could make `TestMachineLostDuringBuild` say that the build started over.
We delayed that answer by 500 ms on one node, and nothing was scanned again. The task goes to the shard's preferred leader, which as a rule is the node that has done it.
