# Split a shard whose load fits on no other node

Status: current.
Subject: Placement and leadership.

Only size split a shard. Two nodes that joined a saturated cluster of four shards got replicas, and led nothing: a leadership moves whole, and would have saturated them in turn.

That is also the signal. Load-based transfer already knows each follower's load, and whether any move would help. **A node that stays over 85% busy for a minute,
with no transfer to make, has its busiest shard halved if a replica of that is under 50%** (`loadbalance/surplus.go`). The shard must serve 1,000 requests a second.
The leader records the job itself, so no message or format has changed. The balancer and the transfers then spread the halves.

| Option | Why not |
|---|---|
| Split whenever there are fewer shards than nodes | A split cannot be undone, and builds wait for it. A small database on many nodes gains nothing, and an operator may have chosen the number. |
| Split above a rate of requests | No rate fits all machines and statements. And if all nodes are busy, more shards only add work. |
| Cut at the median of the load | Ranges are of hashes, so load is even but for hot values, which no cut divides. |

It does not fire on a machine that is merely busy. Nodes that share cores all read the same load. A build, a bulk load or a change of leaders ends the streak.
Another process that takes the cores is told by the rate. At half of the peak no node is near 85%.

A hot row or tenant cannot be divided. Its shard is halved until it is an eighth of the mean width, three or four times, which at least takes the other keys away.

**A wrong guess.** The first test read through a follower that reported no load. Its statements seemed to cost nothing, so the shard seemed to fit there, and it moved whole.
The second failed now and then for the same reason, after a lull in its traffic: its load stayed behind when the shard moved. A real shard can move once or twice in that way before it splits.
Tests: `TestOnlyAShardThatFitsNowhereIsSplit`, `TestAShardThatSaturatesItsLeaderSplits`. Both set the loads; a run on separate machines is still owed.
