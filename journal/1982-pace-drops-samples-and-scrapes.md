# Pace the deletion of a dropped index and the planner's samples, and make a scrape cheap

Status: current.
Subject: Pacing a build.

The method is that of [1980](1980-idle-priority-with-a-yield.md): three nodes on eight cores of a quiet VM, 10 million rows, about half of peak.

## Samples

`ANALYZE` took p99 of reads from 5 ms to between 85 and 188, since every node sampled all shards at once. A shard's sampler now keeps to the share of background work, but only while requests are arriving:
a lone client waits for its sample, and gets it at full speed. In five runs p99 of reads was 3.6 to 7.6 ms, against 2.7 to 5.3 before, and `ANALYZE` took 0.8 to 6.4 s. Two of the five were over the benchmark's limit, by under a millisecond for reads and by up to 3 for writes.

## The drop

The benchmark's drop was often harmed, and [401](401-spread-the-work-around-a-build.md) suspected the change of schema. But 39 to 126 of its slow writes, three quarters or more, came in the first 60 ms of the phase.
Phases with no DDL began the same way. That is when the benchmark scrapes every node.
A scrape had 2,400 lines, two thirds of them from etcd, and took a node 12 ms of CPU, 4 of them for gzip. It now leaves out etcd's series that have counted nothing, and is not compressed. It takes 7 ms, and has 96 KB for 219.
The benchmark has not been run since. Gathering is most of what is left, so it may still be felt.

The real work follows the retention. With one below the warm-up, the benchmark now has a phase *free* for it, which is judged as the drop is. The wait before it is another phase, or it would dilute that p99.

A node's replicas now discard a large index in turn, each waiting until its files are deleted, and a deletion is charged as a write of half its size in place of an eighth.

**That is not enough.** With a retention of 3 s, *free* was within its limit in one run of four. In the others p99 of writes was 9.2 to 11.1 ms, against limits of 8.0 to 8.5; the space was free after 6 s.
The worst burst comes with the first discard, which flushes the memtable on all three nodes at once, because that still holds writes to the index. After the default minute it seldom should, but that was not measured.
The phase also bears the standing cost of the new index. The next step is to let a discard wait for a flush that comes by itself, or to stagger the nodes.
