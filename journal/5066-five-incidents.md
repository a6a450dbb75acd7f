# Five incidents, and what makes a node slow

Status: current. It replaces two rows of [5060](5060-name-the-culprit.md): when the cluster is degraded, and where `slow` is.
Subject: Security and operations.

## The trial

Four nodes and eight shards of an ordinary build, with 40,000 rows and 230 statements a second, on shared cores. `status` was read four times, 13 s apart, from about 20 s into each incident.
Its author ran it, so it was a rehearsal for a blind trial, and not one.

| Incident | Named, at first | Now |
|---|---|---|
| None | Nothing, 4 of 4 | The same |
| A node stopped for 80 ms in every 100 | 4 of 4, exit 1 | The same |
| One node's syncs delayed by 60 ms | 4 of 4, but "healthy" and exit 0 | See below |
| A link cut by the firewall | 4 of 4, exit 1 | The same |
| Eight clients update one row | 4 of 4 | The same |
| Six queries a second lack an index | **3 of 4**, and only the table | 4 of 4, with the query |

The miss was a fault of the design. Each node reported a table only from 50,000 discarded rows a second, and the 260,000 were spread over four. At 400 nodes it would have taken 20 million.
The test of 400 nodes had missed that, since it made up the reports. Now a node reports any rate, and the sum must reach 20,000.

The second round ran all six clusters at once on three cores, beside other tests on the same disk. The slow disk was then named in only **3 of 4** readings. In the fourth the others' p90 was 50 ms, and `status` said only that the node was slow.
So a disk is now judged by its median first, which a neighbour's bursts leave alone. It was then named in 8 of 8 readings, with exit 1, and the sound cluster had no finding. But the machine was quieter by then, so only a made-up survey tests the noisy case.

To name the query, each gateway notes the last statement that read 1,000 rows of a table in sequence, and ten times what it returned. The finding has the one that most nodes name.

## `slow` in `ledgerline.nodes`

5060 kept it out, since every reader would wait 2.5 s for a frozen node. But the planner knows which columns are read. A view can now have a twin without its last column, and only a query that reads `slow` asks the nodes.

`slow` is set exactly for the findings that give exit 1. Lesser ones stay in `findings`, and as `suspected` in `vitals`: scripts wait for exit 0, and a few late timers must not stop them.

| Beyond doubt | Why there |
|---|---|
| Stalls that go on, for 15% of the last 30 s and ten times the others' share | It was 30%, which a node that is stopped for 80 ms in every 100 took 15 s to reach. |
| The median sync takes 20 ms and ten times the others', and so many would take 3 s of the last 10 | By the p90, two slow syncs among a quiet node's ten would do. |
| A cut link, or no answer to the survey | `status` already gave exit 1 for these. |

A lone node is never slow: it has no other to be compared with.
