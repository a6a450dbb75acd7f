# A drained node's removal counted as a loss

Status: current.

**How it showed.** CI's fresh simulation seed 1798889727060 failed with XX002. A node was drained and then removed, just as another came back with an old disk. No write was lost, yet every index became suspect until a `REINDEX`.

**The cause.** The rule of [861](861-a-loss-with-a-removed-peer.md) asks whether the voter record names the removed node. A drain ends only once the record does not.
But the recovering replica joined a fresh view of the removals with its own reading of the record, which was up to a second old. Once Raft had started, it never read the record again.

**The fix.** Before it has such a loss announced, a replica reads the record again, after it has seen the removal. If the node is no longer named, there is no loss.

**The tests.** `TestTheRemovalOfADrainedPeerIsNoLoss`, and from an independent check `TestADrainAfterRaftHasStartedIsNoLoss`. `TestALossWithARemovedPeerIsAnnounced` still covers the real loss.

**The cost.** One more read from etcd, by a replica that has lost data and whose peer has been removed.
