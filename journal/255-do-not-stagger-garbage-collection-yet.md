# Do not stagger garbage collection yet: it removes a five-second spike, but no run showed a lower p99

Status: reversed by [401](401-spread-the-work-around-a-build.md). All figures are measured ([raw results](../bench/results/staggered-gc.txt)).

## The problem

With 120 replicas on a node and no build, p99 rose in every fifth second once the cluster was a minute old. The GC safe point moves every five seconds, and trails the present by a minute.
All of a node's replicas learn of a step at once. The collector paces full batches, but with many shards no batch is full, so nothing paced them.

In a profile of 15 s, which is three steps, a node's collectors took 320 ms of CPU. Half of that was Pebble fragmenting the memtable's range tombstones.
At each step, each replica wrote one tombstone for its garbage queue and one for its old outcomes. After each new one, the next iterator fragments all of them again, and the node's other reads wait for it.
That cost grows until the memtable is flushed. The coordinator's requests for reports, which we had also suspected, did not stand out.

## What we built

Commit `9268bad` has it, and the next removes it. A mechanism stays only if it gains 5%, and these runs show no gain. It deserves longer runs on a quiet machine.

- A replica deletes those records once in a retention period, and at least once a minute, at an offset that follows from its shard's id. By default that is a twelfth of the tombstones.
  The records are small, and after a restart the replica merely collects up to a minute's garbage again.
- A replica waits up to 2.5 s, by the same offset, before it collects a step's versions.
- The collector skips the keys of a removed index; see below.

Point deletions would avoid range tombstones altogether, but add up to two writes to each commit on each replica. We did not build that.

## Results

Three nodes and 120 shards on one VM, at 3,000 requests a second; all figures in ms. The last three columns are about read p99 by second, after the first minute.
For the last two, those seconds are put in five groups by their number modulo 5, and each group is given by its median. We chose that measure after seeing the runs.
`trace` is the old code under the profiler, and `trim-1` has only the first of the three changes.

| Run | Read p99 | Write p99 | Worst second | Worst group | Middle group |
|---|--:|--:|--:|--:|--:|
| trace | 6.0 | 12.6 | 26.1 | 11.2 | 3.8 |
| new-1 | 3.6 | 7.7 | 3.2 | 2.4 | 1.9 |
| old-1 | 15.2 | 37.1 | 81.4 | 20.2 | 12.4 |
| new-2 | 7.4 | 18.4 | 7.9 | 4.7 | 3.6 |
| old-2 | 6.7 | 14.9 | 52.7 | 11.3 | 2.1 |
| new-3 | 18.3 | 41.0 | 36.1 | 24.2 | 21.8 |
| old-3 | 10.1 | 22.7 | 17.9 | 9.5 | 2.1 |
| trim-1 | 7.2 | 16.5 | 16.4 | 14.2 | 7.7 |
| new-4 | 5.4 | 10.8 | 6.3 | 2.9 | 2.4 |
| old-4 | 4.0 | 8.9 | 10.1 | 5.1 | 1.9 |
| new-5 | 9.3 | 20.6 | 26.1 | 3.3 | 2.6 |
| old-5 | 6.7 | 15.6 | 18.3 | 11.0 | 3.6 |

The five-second pattern is gone: the worst group is 1.1 to 1.3 times the middle one in the new runs, and 1.6 to 5.4 times in the old ones. After the first minute, the worst second was better in three pairs of five.
**These runs do not show a lower p99 overall.** Over the whole run, the new code was worse in four pairs of five. Most of a run comes before any version is collected, and both versions had
slow stretches of ten seconds and more in that part too, for a cause that we did not trace. So we take the difference for noise, but have not shown that. In `new-3` such a stretch covers the time of collection.
The fourth and fifth pairs were added because of that noise. Runs of several minutes on a quiet machine would settle it.

## What went wrong on the way

Staggering alone made a drop much worse. Deleting a shard's part of an index flushes the memtable if that holds any key in the span, even a deletion.
Each replica now wrote its last deletions after the flush that the one before had caused. On 48 shards, a drop cost each node 70 to 76 flushes, against 10, 4 and 4 in three runs of the old code.
With the keys of a removed index skipped, it cost 7, 7 and 4. So a drop is no better than it was: one flush should do, and we have not traced the others.
