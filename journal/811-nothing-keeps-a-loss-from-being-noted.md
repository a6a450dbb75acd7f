# A restart or a full queue does not keep a loss from being noted

Status: current.

**How it showed.** A single node was started with `--trust-disk` on a log that had lost its end, and restarted before it had announced that. It then went on with its indexes in use.
And, by reading: with 256 active jobs or a full quota in etcd the announcement was refused, so the shard stayed down, though those jobs may be waiting for it.

**The cause.** The log removes its mark when it is opened, and the loss was then known only in memory. The announcement had the limits of any job.

**The fix.** An only replica records `LostData` as it starts, and clears it after the announcement. The announcement has a higher limit than any other job, and no quota.

**What remains.** A process that is killed between opening the log and its first sync, in the same start, still forgets.

**The tests.** `TestTrapALostEndIsAnnouncedAfterAnotherRestart`, and `TestAFullQueueHasRoomToNoteALoss`, which only compares the limits. No test has a full quota.

**The cost.** Such a node starts 3 s later, and needs `--trust-disk` again if it is restarted before the announcement.
