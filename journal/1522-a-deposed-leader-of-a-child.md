# A deposed leader of a child had a loss announced

Status: current.

**How it showed.** An independent check left `--trust-disk` on through a split, and paused the leader of a child just before the seal. When it woke, the nodes announced a loss,
so that every secondary index needed a `REINDEX`. Nothing was lost, and nothing was overwritten: an active shard ignores a copy.

**The cause.** Until it hears from Raft, such a node believes that it leads, and that the child is filling. [Journal 1521](1521-a-parent-fills-its-children-again.md) took its word.

**The fix.** A leader commits an empty entry before it says that it is filling. That it is active needs no such proof, since that never changes.

**The test.** `TestADeposedLeaderOfAChildGivesUpNothing`.

**The cost.** A few entries each second in the log of a child that has lost its rows, until it is filled again.
