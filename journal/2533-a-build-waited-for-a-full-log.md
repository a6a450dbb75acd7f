# A build waited for a log that had no space

Status: current.
Subject: Recovery from old, empty, full and corrupt disks.

**Who found it.** A reading of the code, after [2530](2530-a-scan-waited-for-the-manifest.md).

**How it showed.** If the disk filled before a build had opened its side logs, pinned its snapshot or taken its fence, `CREATE INDEX` waited for as long as the disk was full. The manual says that it gets 53100.

**The cause.** Each of those steps is an entry in every shard's log, and the log waits for space. The leader gave up after a second, with "waited too long", and the owner asked again for ever.

**The fix.** If that second passes while no majority of the shard has space, the leader answers 53100, as it does for a read lease. A build then fails with it. Any other job that takes a fence asks again, as before, so a drop still goes on.

**The option that we left.** The leader could refuse at once. But a disk counts as full while its reserve is left, and the fence of a drop must get through then.

**The test.** `TestABuildGivesUpIfTheLogHasNoSpaceForItsNextStep` fills the disk before each of the three steps.

**What is left.** The rollback goes through the log too. So the job shows its error at once, and the client may get it only when there is space. A build that is validated, and has only to end its pin and close its gate, waits for space and then succeeds.

**The cost.** A build fails that would have outlasted a full disk, if the disk is full for over a second at one of those steps. A leader of an earlier release still lets it wait.
