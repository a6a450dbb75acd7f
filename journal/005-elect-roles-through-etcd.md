# Elect roles by rewriting an etcd key, and leave a silent etcd member quickly

Status: current.

## The problem

Service must resume within 3 s of losing any one node. The worst node to lose is one that is both etcd's leader and the
timekeeper.

## Options

1. **etcd's leases** (`concurrency.Election`). They cost no disk writes. But a new etcd leader starts every lease
   afresh. From etcd's rules, not measured: up to 1 s for its election, 2 s of lease, and up to 1 s of grace period and
   expiry check. The timekeeper would also need a second term, timed on its own clock, on top of that.
2. **The leader rewrites a key, and the other candidates time how long it stays unchanged** on their own clocks.
   Chosen. etcd's election runs inside the same 2 s, and the same timing bounds the timekeeper's term. It costs 2.5
   writes a second for each of three roles.

If every node polled each role at full rate, 1,000 nodes would make 7,500 reads a second. So the k-th five nodes poll k
times less often, which comes to about 220 (arithmetic).

etcd's own client spreads calls over all members, so by our reading a paused member would hold up a share of them. Ours
keeps to one member, checks it every 200 ms while calls wait, and ends every call when that member goes silent, has no
leader, or enters a new term while a call is slow ([185](185-retry-lease-renewals-at-once.md)).

The second five nodes now poll as often as the first: see [128](128-keep-roles-on-different-nodes.md).

## Measured

Five nodes, 20 shards, on loopback, on a machine with a load of about 55 on 32 cores. The timekeeper was made etcd's
leader, and then killed or paused. One client inserted random keys through another node. All six trials:

| | New timekeeper after | Longest gap in writes | Errors |
|---|---|---|---|
| killed | 2.0, 1.9, 1.7 s | 1.8, 1.3, 1.2 s | 0 |
| paused | 1.9, 2.0, 2.0 s | 1.3, 1.4, 1.4 s | 0 |

With 60 idle nodes and 120 shards, the cluster was ready in 1.2 s. etcd received about 380 requests a second, and a
node without etcd took 49 MB. 1,000 nodes have not been tried. One weakness showed: nodes that connect while only three
of five members are up stay with those three until the next change of term.
