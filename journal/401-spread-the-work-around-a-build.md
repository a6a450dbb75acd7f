# Pace the catch-up and the planner's sample, and have MVCC garbage collection wait for a build

Status: current. It reverses [255](255-do-not-stagger-garbage-collection-yet.md). Figures are measured ([raw results](../bench/results/confined-worker.txt)) unless it says otherwise.

## The problem

In a build of ten seconds, p99 allows a tenth of a second of slow requests. We logged when each slow write was due, and laid that beside profiles and Go's log of collections.
Much of the harm was not the backfill's. It came in bursts, from work at the node's own priority.

| Cause | Evidence | Change |
|---|---|---|
| The catch-up ran unpaced, on half of each node's cores. | For 0.2 to 1.3 s nearly every write was slow. That alone passed the allowance in most runs. | It keeps to the node's background share, and finds a row's previous version by a step and not a search. It now takes 0.6 to 1.5 s. |
| Every node sampled the table for its planner as soon as an index appeared, and every 50 s besides. | 2.5 CPU-seconds on three nodes, more than the backfill of that table of 3 million rows (one profile, not kept). | A sample that nobody waits for pauses after each shard. A recent costly sample serves a new index. The interval doubles from the rest that a sample's cost imposes. |
| MVCC garbage collection ran in bursts at twice the speed of the writes. | In its seconds, p99 of writes during a build was 15-34 ms, against 6-7 just before. | It waits while a build competes with traffic, runs at 1.25 times the writes' speed, and is staggered as in 255. |
| Go's heap grew to its limit, which the worker's memory lowers. | Page faults took 0.3 to 0.6 of a core, and one cycle 0.6 CPU-seconds. | The garbage of a cycle is at most a third of the limit, and half of the heap has huge pages. |

The changes were measured together, in two steps, so we cannot say what each gains alone. Staggering in particular was not measured again on 120 shards.

Waiting moves garbage collection from during the build to after it. The pin did that already for builds longer than the retention period, so the bound on garbage grows by at most one period.
With the collector at twice the writes' speed, p99 of writes after a build was 9 to 36 ms. At 1.25 times, and with the smaller heap, it was 7 to 11 in three runs, but 6 to 64 in six later ones.

## What failed

Collecting Go's garbage every 2 or 4 s, so that each cycle is small. Marking costs about the same in every cycle, and requests do up to half of it, so more cycles slowed more requests.

## What is left

- A cycle of Go's collector slows 100 to 400 writes, and a build on shared cores may have about 550.
- The first tenth of a second of a build slows up to 110, and the drop's one second is often above its limit. Reads and writes are delayed alike there.
  It may be the change of schema version, or the benchmark's own reading of metrics between phases. We did not trace it.
