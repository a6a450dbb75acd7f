# One node serves a sequence

Status: current.
Subject: Views, sequences and catalogs.

**The problem.** Each node drew from a block of its own. 300 inserts, one after another through three nodes, got 1, 33, 65, 2 and so on, and a client that polled with `id > $last` saw 106 of them.
PostgreSQL's values rise in real time unless a sequence asks for `CACHE`.

**Where the counter can live.** Three nodes on eight shared cores, fsync on, pgbench with prepared statements, three alternating runs of 4 s. The machine was overloaded by other work, most of all in the third run, so trust the ratios.

| | Inserts a second, 1 client | 48 clients | `nextval` a second, 48 clients | 100,000 rows in one insert, ms |
|---|---|---|---|---|
| A block for each node (`CACHE`; as before) | 735, 732, 709 | 18,116, 18,486, 9,403 | 115,791, 110,487, 31,336 | 211, 163, 257 |
| **One server, from memory** | 644, 732, 601 | 13,583, 14,482, 7,621 | 64,992, 72,323, 29,202 | 614, 215, 236 |
| A write to etcd for each shared round (commit `001021b7`) | 289, 221, 305 | 4,418, 3,496, 2,354 | 5,072, 3,674, 2,772 | 247, 267, 306 |

The single client and the large insert were on a node that was not the server. So order costs a fifth to a quarter of the peak of the smallest possible insert, and up to 15% for one client. etcd would have cost three quarters.

Not built:

- *An elected role for all sequences.* One node would serve every table, a lone writer would pay a round trip for nothing, and a failover takes 2 s.
- *A shard's leader, under its read lease.* It would fail over in 0.3 s, but the counter would have to follow splits and leadership transfers, and a new leader may serve reads while the old one still does.
- *The server's name in the catalog.* No new lease, but replacing a dead server would take the 10 s of a schema lease.

**The design** (`catalog/counter_server.go`). The first node to draw becomes the server, and hands out the block that it would have had anyway. So reservations, `setval` and the stored counters are unchanged,
nothing needs migrating, and no value can be repeated whoever serves. Only the order needs a lease. That is one key for each node, not each sequence, renewed only while requests come.

The server's own clock decides nothing. A request carries its caller's `Latest`, which the statement has confirmed with the quorum, and is answered only if the lease ends after it. A successor first waits until that end has passed.
A server that was frozen with all its clocks therefore refuses every statement that began after its successor's first answer, its own included. It tries to renew, finds that another has written its key, and reads its assignments again.

A statement takes as many values as it has used so far, or as many as its `VALUES` lists, and gives the rest back at its end. Without that, 100 generated rows would be followed by the id 129. The rest is lost only if another has drawn meanwhile.

**What it costs in a failure.** With the server paused, the next draw on another node took 1.37 to 1.42 s in six runs, and skipped 23 values. A node that stops cleanly ends its lease at once.
Without etcd, draws stop when the lease does, where a node's own block used to last until its schema lease ended. Hidden row ids keep their blocks, since nobody can see their order.

**What failed.** At first a node deposed any server that it had not reached for 1.5 s. Two nodes that were cut off from each other, but not from etcd, then deposed each other for ever:
each spent those 1.5 s waiting out the other's lease. A new server is now left alone for half a lease after its wait, so they take turns.

**What remains.** When the cluster's version rises to 6, a node that has yet to hear of it can reserve one more block, whose values lie above the rest of the server's first.

**Tests.** `TestValuesRiseInRealTimeWhileServersAreDeposed` fails without the successor's wait, and without the second reading of the assignment. Also `TestStatementsInTurnLeaveNoGap`, `TestSerialIDsRiseAcrossNodes` and `TestSerialIDsRiseOnceEveryNodeIsUpgraded`.
