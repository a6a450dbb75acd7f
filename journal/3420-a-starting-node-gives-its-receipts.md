# A starting node gives its receipts

Status: current.
Subject: Recovery from old, empty, full and corrupt disks (bug).

An independent check killed a shard's three replicas, and restarted the gateway that had the receipt of its last insert. The gateway waited for etcd. The replicas then started on disks from before the insert, and in 4 of about 25 trials served without the row. No loss was announced (O19).

A node answered for its receipts only over the transport, which it opens after it has joined etcd. The replicas were etcd's members, so all four came up at once. Until then the gateway's port closes a peer's connection at once, so both of a replica's rounds of calls could fail within moments.

A node now gives the receipts in its file at `/receipts`, a path between nodes, from the moment that it listens. That needs only its directory, whose cluster must be the caller's. A round asks there when the transport's call has failed, within the same second. The node stays on the list of the silent, since a running one may have more in memory.

| Option | Verdict |
|---|---|
| Go on asking a node that is starting | Not built. It may wait for disk space or for etcd for ever, and every shard would wait with it. |
| Have the gateway compare its receipts once it is up | Not built. By then the shard has served without the write. |
| Answer from the file | Chosen. Nothing waits for anything new. |

Cost: one more connection to each node that is down, in each of at most two rounds for a replica. A round is still bounded by a second. A node of an earlier release has no such path, and counts as silent while it starts, as before.

Test: `TestTheReceiptOfANodeThatIsStartingKeepsAShardDown`, which keeps the gateway from etcd.
