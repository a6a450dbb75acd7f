# A timekeeper that nobody reaches resigns

Status: current.
Subject: Time (bug).

Two failures on crowded cores had never been traced. **We could reproduce neither,** but reading the code for the first found a worse one.

| Once seen | What we ran, on three cores that other tests and compilers kept busy | Outcome |
|---|---|---|
| With the timekeeper's inbound packets dropped, writes stopped for 18 s | The same check and seed, with only that fault: four times, once on the timekeeper | No other node lost its lease. |
| A split from 6 shards to 48 failed 5,910 requests | That split on five nodes, with 300,000 rows and 90 clients | None of 89,821 failed. The slowest took 1.3 s. |

A guess for the first: a successor whose own sample has expired waits 6 s for the silent node before a cold start, and a term that is lost meanwhile begins that wait again. 4 s and two such waits would fit.

## The bug

Only etcd decides who the timekeeper is. A node that reached etcd, but that no peer could reach, renewed its term for ever. All other nodes lost the time after 6 s, and **the whole cluster stopped for as long as that one node's fault lasted.**
It takes only a firewall on the node's port, or an operator's etcd on another network. No detour helps, since no third node reaches it either.

Every node probes the timekeeper at least once a second. So one that has had no probe for 2 s, while etcd lists another node as live, now resigns. A successor is elected within the samples' lifetime.
It resigns at most once in 30 s, as a slow one does, in case no other node can do better. A needless resignation costs nothing that a client sees.

Test: `TestATimekeeperThatNoNodeReachesIsReplaced`. It had no successor after 15 s, and now takes 3 s in all.
