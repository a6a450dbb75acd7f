# Place replicas in pools of nodes, and treat the shard map as desired placement

Status: current, but since [121](121-one-elected-balancer.md) pools are only a preference.

## The problem

Messages between machines are the main cost. 800 shards on 400 machines give each machine
six replicas. Scattered at random, they would give it about twelve peers, and no two of its
shards would share a frame or a heartbeat. And any two disks lost together would be likely
to share a shard: up to 2,400 of the 79,800 pairs do. (All figures here are arithmetic.)

## Options

| Option | Peers of a node | Against |
|---|---|---|
| Random triples | about 12 | The above. |
| A ring: each shard on three neighbours | 4 | Zones line up only if the count of nodes suits. |
| Fixed triples | 2 | One or two nodes are left over. |
| Pools of three, and one or two larger | 2 to 4 | A dead node's leaderships fall on few peers. |

We took pools. With 400 machines, 402 pairs share a shard. Nodes are sorted by zone and
assigned round-robin to pools, and take turns to lead. Followers come from the leader's
pool: a new zone first, then the fewest replicas. A test checks clusters of 1 to 400 nodes
in one zone: the nodes' counts of leaderships differ by at most one, and replicas by at most
two. Where zones are unequal, spanning them comes before an even load.

## The map states the desired placement

The other way is a coordinator that drives each move and records its steps in etcd. It would
need an election, and recovery. Instead each shard's leader compares its members with the
map at every tick, and takes one step: add a learner, promote it once it keeps up, remove a
voter, or transfer the leadership. Raft's log is the only record. Growing from one node to three and
`node remove` are both just edits of the map, and so is rebalancing ([121](121-one-elected-balancer.md)).

The first layout is one key, which never changes. It also tells a node, at its first start,
which shards' first replicas it creates, and with which peers. Later edits are a key for
each shard, so that a move does not send the whole map to every node
([122](122-shard-map-tree.md)).
