# Give a build's cores, disk writes and copies a share each

Status: superseded in part: [1980](1980-idle-priority-with-a-yield.md) changes the shares. It adds to [43](043-pace-builds-by-feedback.md).

## The problem

With the CPU work at idle priority ([250](250-bulk-work-in-a-worker-process.md)) and no limit, p99 still rose by half or doubled. The rise came with the copies: 450 MB crossed the network in 1.4 s.
Until then the one share of CPU had slowed the disk and the network too, because time on the wire counted as work.

## What we chose

The controller of 43, three more times, with these bounds for a node of eight cores:

| | Follows | Least | At first |
|---|---|--:|--:|
| Cores of the worker process | all four signals | 2 | 4 |
| Disk writes, and an eighth of the size of each file that Pebble deletes | the Raft log's fsync | 48 MB/s | 160 |
| Files copied from other nodes | all four signals | 56 MB/s | 80 |

Idle priority still needs a share, since a virtual machine's cores compete at the host. On our VMs the noise alone exceeds the controller's allowance, so the first and the last share are mostly at their least.
**Those two numbers, and not the feedback, then set a build's time.** They are a choice between time and harm: at 36 million rows and 96 shards, a build with no limit took 5.9 s and raised p99 of writes threefold,
and with copies at about 32 MB/s it took 10.3 to 13.7 s and raised it by 1.3 to 2.8 times (measured; `bench/results/worker-process.txt`).

## What failed

- **One share for disk and copies.** Latency from the network then slowed the spilling of sorts, which never crosses it.
- **Bounds in proportion to the cores.** On four cores the copies alone took 7 s. A small node's disk and network are not smaller in proportion.
- **Beginning each garbage collection a second early,** so that no request has to help with the marking (commit 62db5fe). Seconds with a collection still had spikes, and the
  time that requests spent helping was 0-4 ms a cycle against 0-19, in four cycles each (raw results not kept). We removed it. What helped was less garbage: the sort's is in the child, and see [251](251-scan-the-memtable-without-a-flush.md).
- We did not show that pacing deletions gains anything. Runs with and without it were within the noise.

## The backlog with 80% writes, and on two cores

We logged every flush, compaction, collection and slow fsync beside each second's p99.

- With 80% writes no run fell behind: p99 of writes during the build was 19, 28 and 102 ms, against 22 and 161 with the old code.
- On two cores for each node, two runs of four fell behind, by 0.6 and 1.8 s. **The worse one was the control, with no build.** Both times the host was taking one of the VM's eight cores, and the backlog grew through
  bursts of flushes and compactions. At half of peak the traffic uses 1.2 of a node's two cores, so there is no room for those.
- The largest bursts, here and in the 102 ms run, came from deleting the index that the run before had dropped: each shard's excise flushes the memtable, and compactions follow. That is not fixed.
