# A node is ready only once its replicas have caught up

Status: current.

**How it showed.** A node returned with an empty disk, and one sync took three seconds while its shards were being copied. From then on `/ready` answered 200, although it had no data.

**The cause.** One counter said both whether the node may lead and whether it is ready. A replica that was stuck left it for good, so that the node's other replicas could lead.

**The fix.** The two are separate. A stuck replica goes on tracking its leader, and keeps the node from being ready until it arrives. So does a broken replica, at any time.
A replica whose shard has no leader is excused while that lasts, unless it has lost data.

**The test.** `TestAnEmptyReplicaIsBehindHoweverLongItIsStuck`.

**The cost.** A load balancer sends no clients to a node with a broken replica, or to an emptied one whose shard is down, although it could serve as their gateway.
