# A stalled snapshot of etcd kept out the next

Status: current.

**How it showed.** In the search for [journal 1510](1510-a-silent-stream-between-etcds-members.md), etcd's leader was cut off while it sent a snapshot to a member that had fallen behind. The other two nodes refused writes for 20 s, until the cut healed (O1).

**The cause.** A member stores one snapshot at a time, and waited without limit for the rest of the first. The new leader could commit nothing until that member had taken a snapshot from it. So no timekeeper was elected.

**The fix.** A member gives up on a snapshot when nothing of it has come for 5 s.

**The test.** `TestASnapshotThatStallsDoesNotKeepOutTheNext`.

**The cost.** A sender that pauses for 5 s must begin its snapshot again. In this case etcd still commits nothing for up to 5 s.
