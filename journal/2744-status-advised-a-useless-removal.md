# Status advised a removal that left shards down

Status: current.
Subject: Security and operations (bug).

**How it showed.** An independent check lost two nodes of five, and removed both as `status` advised. Four shards stayed down, and `status` gave no remedy.

**The cause.** Copies are rebuilt only under a leader, which a shard with one copy of three cannot elect. `status` advised the removal of any node that was down, and then passed over removed ones.

**The fix.** Of a node that such a shard needs, it says to start it, on an empty directory if need be, and not to remove it. It names a removed one too, even if its replicas have been assigned elsewhere and cannot move: our first version missed that.
`node remove` does not refuse, because it is also how an operator ends a restarted replica's wait, or the time quorum's.

**The test.** `TestStatusLeadsOutOfTheLossOfTwoNodesOfFive` removes both nodes anyway, and follows the advice until `status` exits with 0.

**The cost.** None. The addresses are still needed: nothing rebuilds a shard from one copy on other nodes.

A later soak failed twice in 50 runs, for the same kind of reason. If one lost node's replica is to move and the other's is not, the shard lists only one node that is down, and seemed to have a majority.
So while a replica that is down cannot move, every node that is down and is listed by a shard without a leader is needed too.
