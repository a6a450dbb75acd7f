# Reach a peer through a third node while its link is cut

Status: current.
Subject: The network.

At 400 machines there are 79,800 links, and some are always cut. One cut between two of six nodes, which shared no shard, kept a `CREATE INDEX`
at its catch-up in five runs of five, because every leader replays entries to every other. Each of the two answered 3 to 7 of 60 requests a second, and `status` said "healthy".

[3385](3385-one-cut-link.md) weighed cures in the layers above, and each had to forward liveness too: locks and attempts end when a leader suspects their gateway.
So the cure is **beneath the failure detector** (`net/transport/detour.go`). A node opens a stream to a third, which copies bytes to and from a socket of its own to the peer.
The ordinary handshake and pings run inside, so the detector judges the whole path. Raft, the clock, locks and builds are unchanged. With certificates each hop has its own TLS.

| Choice | Why |
|---|---|
| Search in the background, once a connection has failed | Racing a detour inside each dial would delay the news that a killed peer refuses connections, on which every failover waits. |
| Do not search on a mere suspicion | It would save 0.9 s. But an overloaded cluster suspects all the time, and each search costs up to six handshakes. |
| Do not ask etcd whether the peer lives | The third node's dial is the better test, and works while etcd is down. Four searches at a time, and a pause that doubles to 4 s, bound the cost of a lost zone. |
| Take the detour only if a direct dial still fails afterwards | A stalled peer answers both ways when it wakes. Without this, chance would pick the way. |
| Third nodes are three of the peers that the node is in touch with | The transport needs no list of nodes. Another draw follows if all three fail. |
| On the link's return, replace the connection and let the old one drain | Closing it would fail the calls on it, so a repair would be a second fault. |
| `status` names a link only after a further direct dial has failed | A detour that chance has made ends within a second, and alarms nobody. |

A cut costs about two seconds: 1.2 for the connection to fail, and 0.5 for the last direct dial. In that time the two nodes treat each other as failed, so row locks between them are lost.
HTTP between nodes and etcd's own traffic take no detour. etcd's clients change member by themselves.

**Wrong guesses.** The first test waited for `status` to name three cut links, and took up to 100 s in three runs of eleven. One link was simply unused:
both ends were followers. A node finds a cut only when it uses the link, and the test now makes it. And a first version searched again after each success,
because the dial that the detour replaces fails too.

**Tests.** `TestCutLinksStopNoStatementAndNoBuild`, and the unit tests in `detour_test.go`. The switches `cut-to` and `cut-from` still cut every way between two nodes,
so the tests that use them keep their premises. `cut-link` cuts only the direct one. The fault `sever-link` cuts a link in one direction or both,
in a third of the simulation's fresh seeds and in `ledgerline torture --faults sever-link`.
