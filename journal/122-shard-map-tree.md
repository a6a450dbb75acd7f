# Distribute changes of the shard map down a tree of nodes

Status: removed: every node now reads the changes from etcd; see [240](240-remove-mechanisms-that-gain-nothing.md).

## The problem

Every node watched every key of the map. That was nothing while the map hardly changed. With a balancer,
100 nodes joining 400 make about 800 edits, and etcd's five members would send each to 500 nodes: 400,000 events.

## Options

| Option | Against |
|---|---|
| A node watches only its own shards, and gateways learn by redirect | A build's owner needs the whole map. A gateway whose three nodes are all gone must ask etcd, and so must all the others. |
| One key for a whole round of edits | Few events, but etcd's bytes are still nodes times shards. |
| Nodes wait on each other in a tree, and not on etcd | A parent that has lost etcd keeps its whole subtree stale, and nobody can tell. |
| etcd only says that there is a change; a tree of nodes delivers it | One small event for each node and round. |

We took the last. All nodes watch one empty key, which every edit rewrites. Its revision says how new
a copy must be. Sixteen nodes then read the changes from etcd, and each other node asks its parent for them. If
that takes a second, it asks etcd. Rounds are further apart in a larger cluster, by 2 ms a node, so the
events in a second have a bound too. At rest the tree sends nothing.

## Measured

`bench/moves.sh`: processes on 18 cores of one machine, 800 small shards, no traffic, one run.

| Change | Replicas even after | Replicas copied | Edits | Nodes that read etcd, summed over rounds | That asked a parent |
|---|---|---|---|---|---|
| 400 are founded and loaded | | 0 | 0 | 0 | 0 |
| one joins | 6 s | 5 | 11 | 48 | 1,155 |
| 100 join | 26 s | 400 | 796 | 160 | 5,022 |
| one dies | 34 s | 5 | 48 | 64 | 1,751 |

The last includes the 20 s or so for which a node of so large a cluster still counts as live, and `--dead-after 5s`.

## A stale map

A gateway tries the nodes that its map names. If a shard had left them all, it found nothing. Now a node with
no replica names one from its own map, at random, since a fixed choice might be down. A test freezes a gateway's
map and drains all three; without the hint it fails with 57P03.

## Not done

A node that starts reads the whole map from etcd, before it has a transport. If all start at once, after most shards
have moved, that is still nodes times shards, once.
