# With hundreds of shards on a node, groups quiesce and read leases are renewed less often

Status: current. It adds to [136](136-cheap-idle-nodes.md).
Subject: Raft and its log.

## The problem

Three nodes with 2,000 shards used most of a core when idle, and served a small part of what they do with 12. The floor is the cost with 12, since the requests are the same.
We expected heartbeats to be the cause of both. They were over half of the idle CPU. Under load they came third:

- Every few seconds the owner of jobs asks each shard for its size. Pebble lists all of the store's files for each answer, and there were thousands. That was 40 to 50% of the CPU.
- Each shard in use logged a renewal of its read lease every 100 ms: 17 entries for each request.

## Measured

Three nodes and their clients on four cores of a busy machine, 100,000 rows, the Tallow mix, one or two runs each. Twelve shards served 12,500 to 13,700 requests a second before, and 18,100 at the end.

| 2,000 shards | Idle cores | Requests a second | CPU a request | Renewals a request | p99 of reads |
|---|--:|--:|--:|--:|--:|
| Before | 0.67 | 580 | 9,100 µs | 17 | 2,800 ms |
| Quiescence and fewer renewals, with [1921](1921-propose-a-groups-commands-together.md) and [1922](1922-checkpoints-and-lazy-followers.md) | 0.19 | 1,200, 2,200 | 3,700, 2,200 | 2.2, 1.6 | 2,100, 1,200 |
| And one listing of the files for all shards | | 5,300, 7,000 | 740, 530 | | 150, 115 |

The first row's run shared its cores with a test, so its rate is too low; compare its CPU.

## Quiescence

CockroachDB stops an idle group altogether, and wakes it for a proposal. Here every shard of a loaded node has a few entries a second, so none would ever sleep.
Instead a steady group goes on replicating, and only its heartbeats are spaced, by one tick for each 64 groups on the node and 16 at most. The heartbeat says how long. A lost wake-up thus costs 1.6 s, and never a shard.
One batch at each tick between two nodes, even an empty one, shows that their Raft layers are alive. Nodes with under 128 groups behave as before.

## Renewals

| | |
|---|---|
| **Ration them:** a node makes about 640 a second, and each lease lasts as much longer as it is renewed later | Any length is safe. From 128 busy leaders on a node, a failover takes 0.1 to 0.9 s longer. Slow renewals could already stretch a lease to 1.5 s |
| One lease for all of a node's shards, promised by its peers outside the logs | Not built. It would cost nothing for each shard, and keep failovers short. But a vote must then carry the promise, and a restarted voter must bound what it has forgotten |

## Next

The second option: applying, which is mostly renewals, is still 17% of the CPU, and the collectors that they wake 5%. When idle, visiting each leader ten times a second is a tenth.
