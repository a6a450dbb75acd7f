# Confine the worker process to a few cores at ordinary priority, in place of idle priority on all

Status: superseded by [1980](1980-idle-priority-with-a-yield.md), which keeps this design as its fallback. It changes [250](250-bulk-work-in-a-worker-process.md) and [254](254-a-share-for-each-resource.md). All figures are measured ([raw results](../bench/results/confined-worker.txt)), most of them once.

## The problem

With three nodes on eight shared cores, a build of 20 million rows took 19 to 28 s, and p99 of writes rose from 6 ms to 16-24.
At half of peak the traffic keeps six cores busy, but its idle time comes in very short gaps. A worker at idle priority got 0.7 of a core from them,
and a profile showed 41% of that in interrupts, context switches and `sched_yield`. The same work cost 15 to 18 CPU-seconds there, and 10 on a core of its own.

Idle priority also had no useful floor. One check in twelve with 50 ms of CPU kept the node from taking the work over, so a sixtieth of a core counted as enough.

## The options

The last column is the writes that were slower than the limit on p99, as a multiple of the 1% that may be.

| The workers of the three nodes | Build, s | Their CPU, s | Slow writes |
|---|--:|--:|--:|
| Idle priority, four tasks each (commit 76582b1) | 23.0 | 17.4 | 7.9 |
| The same, without yielding | 12.4 | 13.2 | 5.9 |
| Idle priority, one task each | 32.4 | 15.9 | 1.2 |
| Ordinary priority, one task each, on any core | 7.5 | 10.1 | 14 |
| Nice 10, two tasks each | 8.5 | 12.6 | 8.7 |
| **Ordinary priority, all on the last core** | 11.0 | 9.7 | 2.8 |
| That, with the nodes' threads barred from that core | 12.8 | 11.2 | 7.4 |
| The same with two cores | 8.4 | 10.6 | 37 |

Nearly half of the chosen design's slow writes fell in the catch-up, which [401](401-spread-the-work-around-a-build.md) deals with.

## What we chose

The worker runs under `SCHED_BATCH`, on the last few of its node's cores. The traffic moves to the others, where it batches more and needs less CPU: 5.9 cores instead of 6.1.
Nodes that share their cores choose the same ones without knowing of each other, so three of them give up one core and not three.

The number of cores is the pace's share: at least an eighth of the node's, and at most 0.6 of those that the traffic leaves idle. Latency cuts it between those bounds.
A share below one core is kept by delaying the worker's reports, as before. With no traffic, or at full pace, the worker has all cores.
A node begins only as many of a job's sorts as it has cores for, so that one shard's files are copied while the next shard is sorted.

A worker at ordinary priority always gets its fair share of a core, so a busy machine no longer makes the node take the work over. Only a worker that gets no CPU at all for 3 s is ended.

## What we did not keep, or do not know

- Yielding on that core gave the one wholly unharmed run of its series, but took 14.7 s against 11 to 12. Nice 5 and nice 19 took 14.8 and 13.3. These are single runs, and the first deserves more.
- We expected that barring the nodes from the worker's core would help. It made the tail worse: a request is better off waiting briefly there than queueing elsewhere.
- On fewer than eight shared cores, one core is a larger part of the machine, and we expect more harm. That was not measured, nor was a real network.
- Containers that share a host under CPU quotas all choose its last cores, so their builds compete with each other while other cores may be idle.
