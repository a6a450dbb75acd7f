# Share one connection for Raft between a pair of nodes

Status: removed; see [240](240-remove-mechanisms-that-gain-nothing.md).

## The problem

After [154](154-udp-on-quiet-connections.md), Raft was about a third of the packets. Its frames are one-way, and each node sent them on its own
connection. Nothing came back there to acknowledge them. So they could not stay on datagrams, and on TCP they drew bare acknowledgements.

## One connection for a busy pair

While the node with the lower ID sends 80 one-way messages a second or more, the other sends its own back on that connection.
A batch can be overtaken at the moment of the switch. The receiver drops it, and Raft sends it again.

A throwaway build switched between the variants every 4 s. Six nodes on one machine spoke through a user-space link with a round trip
of about 2 ms. Each spread its calls over 80 connections to each peer and merged none, as among 400. A sixth of the calls stayed
on their node. 1,200 statements a second for each node; medians of four or five turns:

| | Packets a statement | Server CPU, µs | p50 of reads, writes, ms |
|---|---|---|---|
| TCP only | 8.5 | 550 | 2.4, 6.6 |
| Datagrams | 6.3 | 594 | 1.9, 5.1 |
| That, and one connection for a pair | **6.1** | 587 | 1.9, 4.9 |

The CPU is the server's alone, and shows no gain. What a packet costs in a tunnel is not in it. The link's one thread may be what slowed TCP.

On 24 VMs, in turns of 5 s at 16,000 requests a second, the shared connection cut writes to TCP from 49,000 to 9,000, of 435,000 in all.
The machines' CPU for a request did not move: 1,730 and 1,709 µs without it, 1,683 and 1,723 with. We keep it for the packets.

On three nodes with 8 cores, at 28,000 statements a second, no connection is quiet. There the two changes cost nothing that we could see: 211 µs a statement without
and 210 with, and a write's p50 of 1.8 and 1.65 ms.

## Spacing the log's writes: built and removed

On those VMs each log synced 540 times a second, for 0.8 syncs a request. We built a pause that begins syncs a third of a commit's time
apart, and 4 ms at most. Frames leave as a sync ends, so they thin out too. It does nothing where commits are quick, as in both
set-ups above. With the six nodes on an overloaded host, where a write took 30-40 ms, it cut syncs from 0.28 to 0.15 a statement and frames from 0.74 to 0.45.
It adds up to 4 ms to a write, and to the time that a hot row's lock is held ([132](132-back-off-in-long-lock-queues.md)).

On the 24 VMs it hardly engaged at 18,000 requests a second: 0.64 syncs a statement against 0.65, and 1,265 µs against 1,273. Flat out it
halved the syncs and cut Raft's frames from 0.57 to 0.23 a statement. Yet packets did not fall, and the CPU fell by 0-6% in four
pairs of turns, while the rate drifted by more. We left it out.

A second follower that gets its entries late was not tried again ([115](115-batch-on-congested-connections.md)).

## The backlog of entry 118

On the 24 VMs the clients of two or three machines fell seconds behind while the median stayed low, as in [118](118-second-run-on-separate-machines.md).
The host was taking a whole core from each of those. That fits what 118 suspected, but is not proof of what happened then.
