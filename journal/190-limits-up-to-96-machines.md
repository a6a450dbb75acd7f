# Up to 96 machines, packets, slow machines and one hot row limit scaling

Status: current, but the datagrams and the shared connection that it kept are removed; see [240](240-remove-mechanisms-that-gain-nothing.md).

[docs/SCALE.md](../docs/PERFORMANCE.md) has the figures. All here were measured on two-core VMs, one run each.

## What we expected

That the control plane, the shuffle or the job's owner would give way first. Each had been counted and redesigned beforehand
([137](137-fewer-calls-to-etcd.md), [141](141-shuffle-at-800-shards.md), [146](146-one-shard-per-copy.md)), and none became a limit.
The machines that held those roles were hardly busier than the others. So we do not know how badly the old designs would have done there.

## Packets, and not messages

From 24 machines to 96 a request's messages rose by a tenth, and the rate for each core, flat out, fell by a third. Its packets had gone from 2.3 to 4.4.
A packet costs 149 core-µs, of which the server sees little. At 667 requests a second a VM took 12,000 interrupts and 34,000 switches a second.

| Tried, on 24 machines | |
|---|---|
| Datagrams, to save bare acknowledgements ([154](154-udp-on-quiet-connections.md)) | 6% less CPU at 18,000 a second; nothing flat out. Kept. |
| One connection for two Raft peers ([155](155-shared-raft-connection.md)) | No change in CPU. Kept, for fewer packets. |
| Spacing the log's syncs | 0-6% flat out. Dropped. |
| One thread for the server's goroutines | 46,000 flat out, against 56,000-64,000 with two. |
| Four | 1,812 µs a request against 1,693, on a noisy host. |

So the fall in the rate for each core is explained and not removed. It is 68% flat out, where 70% was wanted. Relaying through √N peers would let messages share packets again,
but sends each twice. By the model that about cancels the gain, and it adds a hop to every read. We did not build it. Next we would cut the row fetches,
by letting a frequent query's index include its columns.

## The slowest machine

In a build's phases the slowest task took two or three times the median. The same few VMs also set p99, mostly as gateways:
their own clients fell seconds behind while the median stayed low. Leaderships are transferred away from such a machine ([133](133-load-based-leadership-transfer.md)), but its clients stay.
Racing its tasks ([175](175-race-a-slow-machines-tasks.md)) pays only in phases longer than these. With it, a build on 96 machines took 10.3 s against 11.3, which is within the noise.

## One row

On 54 machines, flat out, p99 of writes was 5.4 s with the hot order and 0.24 s without. We had predicted that limit ([132](132-back-off-in-long-lock-queues.md)) at 150,000-200,000 requests a second,
and met it near 100,000: a saturated machine makes every round trip long, the lock's too. Speculative updates ([178](178-speculative-updates.md)) took the single statements out of that lock queue.
On 96 machines it still filled, we take it with the transactions.

## Six times the rows

With 4.5 million rows and 36 replicas on each of 66 machines, two more things showed. Neither is fixed.

- **A load outran the slow machines.** Fourteen fell out of their leaders' logs, and got 439 snapshots. The throttle of [148](148-wait-for-a-slow-network.md) holds each
  commit back for a second at most. With 32 writers for each machine that still lets 25 MB a second through, more than the load made. That is our reading of the code.
  A longer wait would hold a wide commit's keys as long. A budget of bytes for each peer would be better.
- **Two lost machines cost a build 37 s.** The median load took 44 s instead of 7. Every destination needs the scans of their 24 shards, which a few peers must make again, at the
  pace's minimum share. A scan that all others wait for should be allowed more.

## The run on 400 machines, which was not made

We asked for 400 machines six times in an hour. The machines available were 146, 71, 145, 85, 17 and 253. We did not take the 253: the budget allows one large run, and we kept it
for the full size. The script has run on 96 machines, and with 200 processes on one. What has not been met at all: more than 256 peers, where this network delays a first packet,
and more than one renewal batcher on a real network.

## The model

The performance model has seven fitted numbers and eight runs, six of them of one size. So we trust its errors on the other runs more than its shape. Our scaling series kept the
rows for each machine fixed, so that time grows with rows is an assumption. The runs with 6 and 44 times as many bear it out to within 10% and 36%, both on the safe side.

## The checker on twelve machines

The final program (4c828be) ran on twelve two-core VMs for 300 s, with 48 shards, a lease of 3 s and `--dead-after 20s`. A thirteenth ran `torture --dsn`, seed 17501.
We wrote the timetable ourselves, so this run is less independent than the checker is. All machines lost power four times, two of those just after a drain or its undoing had begun.
Three lost it alone: one stayed away until its replicas were rebuilt, and one came back empty. There were two partitions, one of them one way,
a renewal batcher paused for 12 s, and 35 s of lost, doubled and reordered packets.

It passed: 562 index changes, 109,696 transactions and 735 audits, with 116 edits of the shard map and 63 snapshots.
