# `/ready` fails for a node's own fault, and for no other

Status: current.
Subject: Security and operations.

A load balancer kept sending clients to a node that stalled, or that reached etcd and no peer. But if all nodes fail `/ready` together, a cluster that could serve a little serves nobody,
and the operator cannot even read its views. So each new reason comes with evidence that others are sound.

| The node | The evidence |
|---|---|
| Is much slower than its peers | It is their verdict ([281](281-peers-judge-a-slow-node.md)), which takes ten seconds and is relative to the others. Only a node that is not slow gives it, and it takes a majority of a node's peers. Its doubling probation keeps the node from returning just because it has no clients. |
| Cannot reach the time quorum | etcd says that most of the quorum's members are live, without this node. Liveness lags by five seconds, so if most members die, all nodes are unready for that long. |

We did not let a node judge its own stalls. It cannot tell a slow machine from a busy cluster, and an overload would take every node out in turn.
`status` does not count slowness, since a rolling restart waits for it and a noisy machine would hold that up.
A cut link is no reason either: it is bridged ([4861](4861-a-detour-around-a-cut-link.md)).

Test: `TestANodeThatIsSlowOrCutOffIsNotReady`.
