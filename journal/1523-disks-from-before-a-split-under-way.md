# Disks from before a split that is under way left it waiting for ever

Status: current.

**How it showed.** An independent check put every disk back to before a split that etcd still had in the phase `Copying`. With `--trust-disk` the parent served, but the job did not end until it was cancelled.

**The cause.** Children are founded only in the phase before. The driver went on sending rows to shards that no node had.

**The fix.** When a copy fails before the seal, the driver asks the children's nodes. If none has a replica of some child, the split is rolled back, which is always safe before the switch. The job then begins it again.

**The test.** `TestASplitBeginsAgainIfEveryDiskIsFromBeforeIt`.

**The cost.** A few calls after a failed copy. A node that is down, or of an earlier release, gives no answer, and then the split waits as before.
