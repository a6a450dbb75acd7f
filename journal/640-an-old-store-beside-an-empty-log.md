# The log records how far the store must reach, even when it has no entries

Status: current.

**How it showed.** After a clean stop, one bit at the end of a store's manifest went bad, which undid its last flush. The node's replica of a quiet shard passed for current,
voted for a peer that had missed writes, and acknowledged rows vanished.

**The cause.** A store counted as old if it ended before its log's first entry. A group whose entries have all been truncated is replayed with only its term, vote and commit index, so it has no first entry.

**The fix.** The log or the store must reach the commit index (`raftlog.Group.Continues`). That alone would miss a store that lacks only the last entries, since a new commit index is normally written with the next append.
So a truncation first records each group's commit index.

**The test.** `TestTrapAnOldStoreIsNoticedThoughTheLogHasNoEntries` fails without either half.

**The cost.** At most one small record for each group at each truncation. No format changed.
