# Long work parks until the network has been polled

Status: current. It changes [82](082-yield-by-time.md).
Subject: Overload and memory.

## The problem

One client repeats `SELECT count(*), sum(v)` over a million rows, on three nodes with a core each. The median read by key went from 0.8 ms to 25-29.
Scans yielded with `runtime.Gosched`, so the run queue was never empty, and Go polled the network only every 10 ms. A request then waited behind a millisecond of each shard's scan, at each hop.

## The options

| | Median read, ms |
|---|--:|
| As it was | 25-29 |
| Each scan sleeps on a timerfd (an independent check's trial) | 11 |
| That, with one shard a node, which stands for running one scan at a time | 4 |
| **Scans park in one queue, and a few go on after each poll; slices of 150 µs** | **0.9** |

Alone a read takes 0.7 ms. There were 14 or 15 reports in 4 s, against 14 to 17 before. The queue and the shorter slice were not measured apart.

A semaphore for running scans would need a release on every path on which one blocks. The queue needs none: its goroutine is woken only by the poller, through a pipe to itself, and Go polls when a core has nothing else to run.
A loop joins it after 512 steps, so a short statement never does. On a saturated node slices stay a millisecond long, since long work is promised only one at a time there.

Each turn costs wake-ups of threads. On a machine at a load of 150, a lone query over five million generated rows took 3.7 and 4.2 s, against 3.2 and 2.1 before. So work parks only if the node has had a short request in the last second.

## Temporary files

A runaway sort filled the disk, and others' writes got 53100. `temp_file_limit` now exists, but no fixed default suits both 10 GB and 10 TB, nor many queries at once.
So it is -1 as in PostgreSQL, and all statements' files together stop when they are as large as what is still spare. A sixteenth of the reserve is always allowed, so that reads go on when a disk is full.

Closing a large temporary file still frees it at once, which a file system that discards makes felt ([1980](1980-idle-priority-with-a-yield.md)).
