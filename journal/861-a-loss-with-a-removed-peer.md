# A replica that has lost data announces that, if one of its peers has been removed

Status: current.

**How it showed.** Two replicas had a write that the third had missed. One lost its disk, and the operator removed the other. The shard went on without the write, and its indexes stayed in use.

**The cause.** Only `--trust-disk` led to the announcement of [780](780-distrust-indexes-after-an-accepted-loss.md), but `node remove` gives up writes too. It did so in two places: nobody waits for a removed node,
and a minimum log position that came from its log is dropped.

**The fix.** In both places, a replica that knows of its own loss first has the loss announced, if the voter record names both it and the removed node. Once a move has ended the record no longer does, so one loss after another marks nothing.

**The test.** `TestALossWithARemovedPeerIsAnnounced`, for both places.

**The cost.** The third replica may have had everything, but nobody can tell. So losing a second disk of a shard before the first one's replica is rebuilt now means a `REINDEX` of every table.
