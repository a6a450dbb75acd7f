# Spread etcd's members over the zones, and rebuild a lost zone in the others

Status: current. It changes the rule of [121](121-one-elected-balancer.md) for a lost zone. [2121](2121-shun-a-silent-peer.md) takes its next step.
Subject: Placement and leadership.

## The problem

An independent check founded nine nodes, listed zone by zone. etcd's five members were 3, 2 and 0 to a zone, `status` said healthy, and the loss of the first zone stopped everything.
With the members spread, the cluster outlived a zone, but then not one restart. A restarted copy waits for its dead peer, and with a third of the nodes down, none was ever declared dead.

## What changed

| Change | What it gains by itself |
|---|---|
| A voter is added while some zone has two more than a free node's zone. The surplus then leaves the fullest zone, by the existing rule. | The nine nodes end at 2, 2 and 1, and outlive any zone. The time quorum follows the voters. |
| While two voters have been down for 10 s, they count as leaving. | etcd has a spare voter about 15 s after the loss, and not after `--dead-after`. The rule stops applying once one is replaced, so the leader keeps no plan. |
| One zone of three or more does not count toward the quarter of the nodes that may be declared dead. | After the rebuild, any node may crash. Before, one crash left 12 of 36 shards without a leader. |
| A node takes no replica unless its store can still grow by a tenth. | The rebuild cannot fill every disk, which would stop writes that two copies could take. |
| [A proof of a clean stop](2001-a-proof-of-a-clean-stop.md) | Clean restarts are safe from the first moment, and on three nodes, where nothing can be rebuilt. |

Members are swapped only while all are live. A cluster without zones has one zone, and nothing changes for it.

## What it costs

121 refused to rebuild a zone, since that copies a third of the data when the rest have just taken on its traffic. Moves now give way to the traffic, and the alternative is worse: at 400 machines, some of the remaining 267 will crash.
The data moves a second time when the zone returns. Until it has, half of the shards have two replicas in each other zone, and `status` says so.

With zones of 3, 1 and 1 nodes, five voters cannot be spread, and three could. We keep five, which outlive any two nodes, and `status` asks for a node.
With two zones `status` names the risk but exits with 0, since no action short of a third zone would end it.

## What is left

From the loss until a shard is rebuilt, a *crash* of one of its two nodes still stops it. That is `--dead-after` plus the copying, and for ever on three nodes. These were weighed by argument:

| Option | Against |
|---|---|
| Drop the silent voter at once, so that recovery needs only the other | If that other then dies for good, the returning zone has no vote, and the shard never has a majority again. |
| Keep the log's end in the machine's shared memory | It covers the crash of a process, and not of a machine. |
| Both survivors record in etcd that they ignore the silent node, and commit an entry. Recovery may then skip that node, and either takes its record back before it listens again. | Nothing that we know of, and it is the next step. It is a new rule for every shard, and needs its own model check. |
