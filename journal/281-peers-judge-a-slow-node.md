# Let its peers judge whether a node is slow, and have it shed its leaderships

Status: current.

## The problem

A machine that is slow but alive passes every check. It leads its share of the shards, so its delay is the cluster's p99 in any cluster of fewer than a hundred machines.
Load-based transfer ([133](133-load-based-leadership-transfer.md)) sees only a full CPU, and the check of the disk only writes of a second.

## Options

These were weighed by argument.

| Option | Against |
|---|---|
| Each node measures its own scheduler, disk and network | Three thresholds. A process that is stopped by a CPU quota measures nothing meanwhile, and no node can tell its slow network from a peer's. |
| Send reads to a second replica after a delay | Followers serve no reads ([112](112-no-follower-reads.md)), and writes would gain nothing. |
| **Raft peers time pings, and tell the node if it is far slower than their other peers** | Chosen. One measure covers CPU and network, and the node adds its disk's delay to it. A load that slows all nodes makes none slow. |

A node is slow if at least two peers, and most of them, find the upper quartile of its round trips in each of three periods of 3.2 s above twice their other peers' 95th percentile, plus 10 ms. It then counts as unfit, which already meant that it
transfers its leaderships and is given none. It also resigns as the timekeeper, since every commit wait is as long as the round trip to that. It takes no new format: the verdict rides in a field of the ping that version 2 ignores.

A node that has shed its work may look fast for that reason alone. So it stays unfit for 10 s, and for twice as long each time that it is found slow again soon afterwards.
Nothing is timed on an idle node, or under a bulk load. A node that is unfit for this reason calls no other slow, so that somebody is left to lead.

## What failed

The first rule took one period, and compared it with the fastest peer's upper quartile. On 26 VMs with much stolen CPU nearly every node was called slow in turn, and the transfers raised p99 to seconds. We blamed the noise, and made the rule
as cautious as it is now. Only then did a trace show a bug: the log reports a write that it is delaying as having taken a negative time, which overflowed in the pong and made round trips of many seconds.
That alone can explain the false verdicts. The cautious rule stays, because a wrong verdict costs more than a late one. We have not measured the first rule on noisy machines without the bug.

## Measured

Three nodes on four cores of a busy machine, 1,500 requests a second, from 12 s after the fault began ([raw results](../bench/results/failover.txt)). p99 is that of the other nodes' clients, in ms.

| Fault | Before it | During it | The old code, on a VM at 8,000 a second |
|---|---|---|---|
| 50 ms more on each round trip | 12, 13 | 32, 19 | 135, 107 |
| Stopped for 50 ms of every 100 | 16, 10 | 13, 9 | 68, 59 |

On four VMs with stolen CPU, the present rule called no node slow during a load and two builds.

## What it does not do

The slow machine's own clients stay slow, and a row that one of them locks is held for its slow round trips. Only the operator's load balancer can move them.
A disk that is slow only for reads is not noticed, unless that delays its log's syncs too.
