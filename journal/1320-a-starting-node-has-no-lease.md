# A node that is starting has no lease for a slow commit

Status: current. The case of an upgrade is open: see the end.

**How it showed.** By reading ([journal 1032](1032-ask-the-gateway-for-its-lease.md)). A leader asks a slow commit's gateway for its node's lease, and let the commit pass if the gateway had no handler.
A node that is starting has none, so the commit of its dead predecessor could pass without a node's lease, which breaks P3.
The leader must not yet have seen the old connection end, since that cancels the prepare.

**Cause.** That answer was taken to mean a gateway of `ee25312`.

**Fix.** A cluster of format version 4 has no such gateway, and a node has the handler before it sends any commit. So from that version on the leader refuses the attempt, as it does if there is no answer.

**Test.** `TestASlowCommitIsRefusedIfItsNodeCannotBeAsked`. It does not restart a node: the switch `shard.no-lease-handler` makes a running one give the same answer.

**Cost.** None. Only a commit whose gateway has died is refused.

**Still open.** Below version 4, a slow commit outlasts its node's lease if its gateway is of `ee25312` or is starting, or if its leaders are of `ee25312`
(`TestKnownBugASlowCommitOutlastsItsNodesLeaseDuringAnUpgrade`, which has a gateway without the handler). The same steps show it on a cluster of the real `ee25312`. These were rejected by reasoning:

- To refuse whenever there is no handler, or to send only the node's lease, would fail every commit that is slower than a lease until the upgrade is over. `ee25312` allows those.
- A new leader could read an old gateway's lease from etcd, and a node could have the handler before it listens. But an old leader asks nobody, so no change to this binary closes the case.
