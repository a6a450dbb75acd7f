# Align tickers and let unused read leases lapse, to make an idle node cheap

Status: current.

A thousand nodes must fit on one machine, so an idle one must be cheap. We had believed that one took 5-10% of a core and
65-98 MB. Those figures probably came from clusters of five or fewer, where nodes embed etcd. Among 200, with 12 replicas each, an
ordinary node took 2.3% of a core. Of its 58 MB resident, 44 were the executable, which all share.

A profile showed almost none of our code. The kernel scheduled the node's threads about 520 times a second, at some 45 µs each.
A timer wakes the thread that polls, then the runtime's monitor, and often a second thread. We had some ten tickers, each with
its own phase.

| Option | |
|---|---|
| Let the tickers fall due together (aligned tickers) | Done. No period changes, but for the pace's, which doubles while there is neither traffic nor a job. |
| Let an unused read lease lapse | Done, after 10 s. An idle shard then logs only when the GC safe point moves. The next request waits for one round of the log. A lease that is not renewed promises less, so no safety rule is touched. |
| Stop the ticks of idle groups | Not tried. Heartbeats already share one frame for each peer, and they are what notices a dead leader. Something as frequent would have to replace them. |

Measured, on loopback:

| | % of a core | switches a second | own memory |
|---|---|---|---|
| 200 nodes, 12 replicas each, before | 2.1-2.7 | 460-650 | 15 MB |
| the same, after both changes | 1.3-1.6 | 245-300 | 14 MB |
| 1,000 nodes, 2 or 3 replicas each, also with [137](137-fewer-calls-to-etcd.md) | 0.8 (median) | | 14.5 MB |

We wanted 0.5%, and missed it. What is left is mostly ten ticks, and twenty frames each way, in a second.
Each node also holds 16 MB of disk as ballast ([54](054-wait-on-a-full-disk.md)).
