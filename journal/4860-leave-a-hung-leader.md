# A gateway leaves a hung leader for its successor

Status: current.
Subject: Transactions, isolation and locks (bug).

A gateway changed its guess at a shard's leader only on a redirect or a failed connection. A leader whose replica hangs while its
node answers pings gives neither. So gateways sent it every request for good, although a successor had been elected.
In an earlier trial, whose code and raw results were not kept, this failed `TestMostMachinesThatWereFrozenTogetherServeNoStaleRead`
in 5 runs of 16 once updates locked their rows earlier, and in none of 24 after a cure for calls to one shard.

**The rule:** a call that is given up, or is open for a whole second, makes the gateway ask the other replicas who leads. It believes a majority.
That holds for reads, for prepares that are batched by node, and for all that goes through `route` (`kv/txn/successor.go`).

| Option | Why not |
|---|---|
| Mark the leader as lost, as for a failed connection | The search stops at the first node that says "I lead", and the hung one does. Every statement timeout would also hold up a sound shard's requests. |
| Believe any other node that says that it leads | Each long wait for a lock at the successor would send the gateway back to the hung leader. |
| A timer for each call | It costs every request. Two counters for each shard, which one ticker reads, cost two atomic additions. |
| Have the transport report old calls | It knows the node and not the shard, so one long poll would raise questions about hundreds of shards. |

A call that already hangs is not ended: it may be a prepare, and its client has a timeout if it wants one.
Test: `TestAGatewayLeavesAHungLeaderForItsSuccessor`. Without the ticker, all four of its cases fail.
