# Make fewer calls to etcd and the timekeeper as the cluster grows

Status: current, but the renewal batchers are removed; see [240](240-remove-mechanisms-that-gain-nothing.md).

With 200 idle nodes, each member of etcd took 20% of a core, and the busiest 28%. On the target's machines a packet costs several
times what it does on loopback, and the members serve traffic too. So we counted what is asked of one place.
"Before" is arithmetic from the intervals. "After" is measured ([crowd-1000.txt](../bench/results/crowd-1000.txt)).

| In one second, at 1,000 nodes | Before | After | How |
|---|---|---|---|
| Entries in etcd's log: lease renewals and disk epochs | 660 | 81 | renewal batchers |
| Keep-alives | 670 | 65 | longer intervals |
| Checks that a member answers | 1,000 | 123 | longer intervals |
| Polls of who holds a role | 1,500 | 250 | a bug fixed |
| Clock samples from the timekeeper | 2,000 | 1,141 | one in a round, not two |
| Watch events for the GC safe point | 200 | 67 (arithmetic) | every 15 s, not 5 |

A member of etcd now takes 11-14% of a core at 1,000 nodes, and 260-300 MB. The one that was also the timekeeper took 19%.

## Renewal batchers

A write is the most expensive call: etcd's leader exchanges packets with four members for it, and all five sync.

- *A longer lease.* A schema change would wait that much longer for a straggler.
- *Renewing in step,* so that Raft batches. Each is still an entry and a call, and the bursts would land on the members' traffic. Not tried.
- *A renewal batcher: an ordinary node nests a hundred nodes' etcd transactions in one.* Chosen. etcd still judges each by its own condition, so the
  rule of [30](030-schema-leases.md) is unchanged. It works with an operator's etcd too.

A routine renewal waits up to a fiftieth of the lease for others to be batched with. One for a new version does not wait. A node whose renewal
batcher fails, or takes a tenth of the lease, goes to etcd itself and then tries the next of three. So a write can be applied twice or late.
Leases and disk epochs had been built for that already. A renewal batcher takes 2% of a core.

## Longer intervals

The interval of each call that may safely be late is multiplied by nodes ÷ 100 (`Plane.ScaleInterval`). That has a price: `live` in `ledgerline.nodes`
lags by up to 20 s at 400 nodes and 50 s at 1,000, and so does all that waits for a node to be dead. No safety rests on it, and neither does
failover.

A change of etcd's term used to end every session, so all nodes came back at once. Now only a session with a slow call under way ends ([185](185-retry-lease-renewals-at-once.md)).
gRPC's pings to estimate its window are off. We did not measure these two apart from the rest.

## The bug

Candidates of high rank (far down the list of nodes) were meant to poll a role seldom, so that the load grew with the logarithm of the nodes
([05](005-elect-roles-through-etcd.md)). But one that saw a live term looked again when that term could have run out: after 2 s, whatever its rank. With five
nodes all poll at the full rate, so no test could see it. We found it by counting etcd's calls by method. A test now has a candidate of rank
40.

## The clock

The timekeeper's load still grows with the nodes, by about one call a second for each. Relaying the time would add a round trip to
the interval's width, and so to every commit. We left it.

## Results at 1,000 nodes

One run, on loopback, with directories in memory.

| | Wanted | Measured |
|---|---|---|
| One schema step, 20 times | 1 s | 0.18-0.25 s |
| An index on an empty table | | 1.3 s |
| With a paused node, which was a renewal batcher | one lease, 10 s | 8.6 s, then 0.2 s |
| Leases lost when etcd's leader and the timekeeper are killed together | 0 | 0; the longest wait for the cluster's time was 3.4 s, of 6 allowed |

At 400 nodes, with each member of etcd held to two cores and a real disk ([crowd-400.txt](../bench/results/crowd-400.txt)), etcd logged 35 entries a second.
Its leader took 16% of a core, and the timekeeper 8%. With two busy loops on those cores, a step took 0.12 s, and the same kills cost no lease.
Clients are not spread evenly: one member had a third of them, and one had none. Nothing moves a client that is served well.

A test compares what a step costs each node in clusters of 5 and 15. At first it allowed a quarter more, and then passed when we made every node
read all leases at each renewal. Now it allows nothing, and that fails.
