# The load has not become slower, but the rate of many nodes has fallen

Status: current. It adds to [2260](2260-the-first-fleet-of-format-6.md).
Subject: Benchmarks and runs on separate machines.

## The problem

Two fleets loaded 300 million rows in 95 to 130 s and fell behind at 300,000 requests a second. That of [384](384-measure-on-26-and-64-machines.md) took 30 s and held 380,000, but on quieter hosts.
So we ran `ee25312`, the release nearest to it, in turn with today's code: 16 nodes on one quiet machine, three runs each ([raw results](../bench/results/16-nodes-load-and-rate.txt)).

| | `ee25312` | Now |
|---|--:|--:|
| Loading and indexing 12 million rows, s | 18, 19, 16 | 19, 19, 18 |
| The nodes' CPU-seconds for that | 426, 290, 272 | 342, 316, 290 |
| Flat out for 4 s, 1,000 requests a second | 80, 87, 92 | 58, 70, 62 |
| Median read at 50,000 a second, ms | 9.0, 7.7, 7.7 | 16, 12, 16 |

## The load

It shows no regression on equal nodes. We did not compare the two with a slow node, and that is what the fleets' logs point to.
In the second, most of the 64 parts ended within one second, and 31 named one shard, 566, as having no leader that served. One machine needed four snapshots.
A load settles at its slowest follower's speed ([282](282-throttle-a-load-by-the-whole-log.md)), and every part writes to every shard. So we take the slowest machine to set the time of all.

## The rate

It has fallen, to 0.72. [1712](1712-what-the-time-quorum-costs-at-the-peak.md) found 0.6 on 72 nodes, and traced all of that to the time quorum and the receipts. Both keep promises.
The messages are nearly the same, but fewer share a write: on six nodes, in one run each, a request made 1.40 writes to peers against 0.68. That costs more where packets are dear.

The second fleet's search was also not like 384's. It came after the build, so its mix read by buyer: 5.3 messages a request against 3.8.

## A balancer for the clients

Spreading a client's connections evenly needs no code. But it adds two packets to most requests, and two round trips to a block's hold on the hot order.
So with `OVERFLOW` a request goes to another node only while all connections to its own are busy. A client on a slow machine is still slow itself.
Neither way has been timed on separate machines, and so it is off by default.

## What was left as it is

These are from reading. None was built.

| Cap | Why no small step lifts it |
|---|---|
| A slow node's leaderships go to two neighbours | Nodes form pools of three, so that few sets of failures lose data. There is no other replica to lead. Wider pools would trade that away. |
| A build's slowest load | It waits for its copy to the slow replica, whichever node runs it. Without that wait the replica fetches the entries one by one ([148](148-wait-for-a-slow-network.md)). A node also writes about 180 MB, which takes 3.7 s at the pace's least rate for disks. Next: sample `ledgerline_pace_disk_bytes_per_second` during such a build. |
| The hot order | A block holds it across two rounds of the time. They keep a frozen gateway from using an old schema or lost table locks, so running them beside the calls needs the model and the simulation first. |
