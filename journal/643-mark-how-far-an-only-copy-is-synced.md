# A shard's only replica records how far its log is synced

Status: current.

**How it showed.** A single node crashed just after a commit, and one byte of that commit's record went bad. It started without the acknowledged row, and said nothing.

**The cause.** A bad frame counted as corruption only if a good one followed. The last frame passed for a write that had never ended.

**The fix.** After it has synced a frame with entries of a group that has one voter, the log writes its position to the file `SYNCED`, and syncs that, before anybody is answered.
A log that is readable only up to an earlier position is corrupt, and the node refuses to start. A marker behind the frame would have done for one bad byte, but would be lost together with a bad sector or a missing segment.
With peers nothing is marked: after a crash a replica asks them for what it may have lost.

**The tests.** `TestTheEndOfAnOnlyCopyIsNotTakenForTorn` and `TestALoneNodeRefusesALogWhoseLastCommitIsDamaged`.

**The cost.** A cluster of one node makes two syncs for each batch of commits, in place of one. Earlier binaries ignore the new file.
