# Notifications pass through etcd

Status: current.
Subject: Sessions, the wire protocol and COPY.

## The problem

Four of five job queues wake their workers with `NOTIFY`. A worker may be on any node. PostgreSQL delivers after the commit, in one order, and a listener that misses one has lost its connection.

## The options

Only the last was built, and none was timed.

| Design | A notifying commit costs | Against it |
|---|---|---|
| Call every node | a round trip to the slowest | No common order. A silent node either holds up commits, or misses notifications without knowing. |
| Write a row in the transaction, and follow its shard's changes | one more shard in the commit | It alone is atomic. But one shard is then in every such commit, and each listening node needs a follower that survives splits. |
| **Write to etcd after the commit, and watch** | one write, shared by a node's concurrent commits | A node that dies in between loses them, so listeners must be told (below). It loads the control plane. |

A watch gives the order, goes on after a failure, and says when history is lost, so the package has no protocol of its own. A serial number removes the repetition of a write whose outcome was unknown.
It also tells an idle watch that was compacted away, which is common, from one that has missed something. Only the second disconnects listeners.

etcd keeps a minute or two of history in 512 MB. So all nodes together may write 1 MB a second, which is about 7,000 short notifications. A share for each node is simple, but small on a large cluster.

## A sender that is lost

At first a node that died just after a commit lost its notifications silently, and the manual told queues to poll. That was wrong: in PostgreSQL the same crash disconnects the listener, which then reads its tables.

Now each write also names the channels of the node's commits under way, with a deadline 15 s ahead that is renewed every second. A commit waits for such a write, and the shards hold it to the deadline as they do for advisory locks.
When a deadline passes, every node disconnects those channels' listeners. After an unknown outcome the sender asks for the same. Disconnecting at once would not do: a listener could come back and read before the commit lands.
A restarted node takes over what its key still names, and writes are conditional, so that a watch that begins later finds it too.

It costs a notifying commit a second shared write, during which it holds its row locks; that was not timed. A key for each transaction would be simpler, but its writes could not be shared. Other commits pay nothing.

## What it does not promise

The deadline binds a transaction's rows, but not the job that finishes its schema change. Two commits that overlap may notify in the other order.

## Next

If an application needs more than its node's share, build the second design on the change feed.
