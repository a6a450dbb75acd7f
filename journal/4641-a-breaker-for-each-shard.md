# A gateway refuses at once for a shard that is known to be down

Status: current.
Subject: Overload and memory.

**The problem.** Every request waited 10 s for a shard without a leader, however long the shard had been down. An independent check killed two nodes of nine, and sent 300 reads a second
through a pool of 16 connections, one in 50 of them for a shard without a majority. Those reads soon held every connection, and 25 to 27% of the reads of sound shards were answered.
So O9 held for a connection, but not for an application.

**The decision.** Each gateway has a [circuit breaker](../internal/kv/txn/breaker.go) for each shard. The first statement that finds the leader lost starts a probe in the background.
The probe is the search that waiting requests already took turns at, so the remaining replicas get no more probes than before. After 10 s without success the breaker opens, and statements get 57P03 at once.
A request that finds its leader runs none of this code. The same check now gets answers to 100% of the reads of sound shards.

The options below were weighed by reading the code, and only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| What opens the breaker? | A request that times out. With a `statement_timeout` under 10 s none ever does. A request can also spend its 10 s behind a blocked key, and then meet an ordinary failover. | The probe's own 10 s. |
| | The time since the flag `lost` was set. Only a search clears that flag, so it is stale after a request that was cancelled. | |
| | Two of three replicas are suspected. That is true for a moment in stalls that fail no request today, and false for a shard whose replicas are up but wait for a peer. | |
| When is a statement refused? | Before its first call. That adds a check to every request, and refuses a shard that is back until the next probe. | After four calls, which reach every replica, and so find a leader that is back. |
| What closes it? | Only the probe's success. A statement just after an operator has restarted the nodes would fail during the election. | Also the return of a replica that was silent, for another 10 to 20 s. |
| Who is refused? | Every caller. Jobs and the change feed ask again after 57P03, and the wait is what paces them. A comparison takes any error but its own for a shard that has a leader. A commit in doubt would get 40003 sooner. | The reads, locks and prepares of a client's connection. Both the context and the call must say so. |

**What failed.** The first version asked the transport whether it suspects each replica, the gateway's own node among them. That dialled the node as its own peer,
Raft was handed a heartbeat's answer from itself, and the node panicked. The new tests passed. Five older tests of failovers and transfers found it.

**What it costs.** A statement that arrives 11 s into an outage of 12 s now fails, where it would have waited for a second. A client that repeats a refused statement without a pause makes four calls each time.

**What is left.** Each gateway learns by itself, so pools still fill for the first 10 s, and again when a replica returns without bringing a majority. A statement that is already waiting when the breaker opens waits out its own time.
So does a statement on a sound shard, for a key whose commit is in doubt because of the dead one.

`TestOnlyClientsAreRefusedByAShardThatIsDown` takes a breaker through its states, and `TestADeadShardIsRefusedAtOnceUntilItIsBack` checks statements on real processes.
