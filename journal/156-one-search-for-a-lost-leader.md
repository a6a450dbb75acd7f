# Let one request search for a lost leader while the others wait

Status: current.

## The problem

We found this by arithmetic, not in a run. When a node of 400 falls silent, each gateway has some ten more requests blocked on its
shards every second. Each of them tried the shard's replicas in turn, ten times in its first 200 ms and then twenty times a second.
That is 5,000 requests or more, and some 60,000 calls a second, at the two small machines that have an election to hold.

## The fix

A gateway marks a shard as lost when a node can neither serve it nor name its leader. One request then asks, with a call that
does nothing else, and the others wait for it. The pause between its tries grows with the cluster, to 200 ms at 800 shards.
That leaves under 3,000 calls a second. It adds up to 200 ms to a failover there, and a round trip in a small cluster.

A follower could hold the question until it knows the answer. That would be quicker, but needs a list of waiters on each replica.

Nothing is needed at a start. A gateway first tries the replica that the map puts first, which as a rule leads.

## When no connection is open yet

24 nodes on one machine, with every new connection held up by 6 s for the first 6 s. Each node inserted 1,000 rows, which touches all
48 shards. One run each:

| | Seconds until all had committed | Prepares | Queries for prepare results | Elections | Failed |
|---|---|---|---|---|---|
| Before | 9.8 | 23,801 | 194,021 | 0 | 0 |
| After, with [154](154-udp-on-quiet-connections.md) too | 6.6 | 2,082 | 4,592 | 0 | 0 |

The search tried 66,661 calls. We believe that nearly all failed in the gateway, which does not wait for a peer that was silent just before.
A request still gives up after 10 s, so a cluster whose connections take longer to open fails its first statements with 57P03. Once open, a
connection's keep-alive stops a tunnel from forgetting it.

Pausing one of those 24 nodes under 2,000 requests a second showed no storm, before or after. The cluster is too small for one.
