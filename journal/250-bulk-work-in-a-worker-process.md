# Do a build's bulk work in a child process at idle priority

Status: current. [400](400-confine-the-worker-to-a-few-cores.md) replaced the idle priority, and [1980](1980-idle-priority-with-a-yield.md) brought it back. It changes [43](043-pace-builds-by-feedback.md), [74](074-keep-feedback-pacing.md) and [174](174-helpers-within-a-build-task.md); [254](254-a-share-for-each-resource.md) has the shares.

## The problem

Under traffic a build took four to five times as long as on an idle cluster, and still raised p99. Its tasks spent three quarters of their time waiting for the pace, which sat at
its minimum of half a core while five cores were idle. Inside the node a worker cannot tell an idle core from one that a request is about to need, and Go's scheduler has no priorities.

## What we built

Both designs, behind switches, in commit 62db5fe. They share all of the code that does the work (package `bulk`), which speaks to the node over one connection for each session.

- **A worker process:** the same binary at `SCHED_IDLE`, which calls `sched_yield` every 256 entries.
- **The best pacer that we found inside the node:** the same server on goroutines, with a fixed share in place of the feedback that throttled itself. A worker backs off only when runnable goroutines outnumber the idle processors.

20 million rows. All figures are measured; the raw results are in `bench/results/worker-process.txt`. The VMs' hosts were busy, and took up to a third of their cores.

| | Build, s | p99 of reads during it, ms |
|---|---|---|
| **Three eight-core VMs,** the node's old pacer (25,000 requests a second; 19,000 below) | 13.0, 14.0, 15.0 | 17-22 |
| The pacer inside the node, three cores | 6.1, 7.3 | 27, 46 |
| The worker process, with no limit | 3.7, 4.0 | 24, 25 |
| The worker process, two cores | 5.2, 5.3 | 27, 31 |
| **Three nodes on six shared cores,** four VMs: inside the node, one core each; median and range of 8 runs | 15.0 (8.8-22.7) | 24 (9-59) |
| The worker process, with no limit; 8 runs | 15.5 (9.1-23.0) | 15 (7-33) |

p99 before the build was 13-23 ms on separate machines, and 2-36 ms on shared cores.

## What we chose

The worker process. On separate machines it is faster for no more harm. On shared cores we could not tell the two apart: at half of peak the traffic leaves little more than one core, and
either design takes as long as 13 CPU-seconds take on that. The process needs no share that fits the machine, and it keeps the build's garbage out of the node's heap.

The child is a server without state of its own, so that its crash costs a retry. We rejected moving whole tasks into it: it would have needed the transport, the replicas and the failpoints.

The goroutine form stays, under the old feedback, because three cases need it:

- **Idle priority has no minimum,** and an unprivileged process cannot leave it. So a child that gets no CPU for 3 s is ended, and the node does the work for a minute.
- A node with less than about 256 MB cannot afford a second process.
- A simulation runs all nodes in one process.

## What went wrong

- On 26 machines two workers were ended as starved after 1.5 s, and on one of those machines all requests stalled for 3.5 s. We do not know why. A starved child that held a lock would get a core
  as soon as the node's threads blocked on it, so we suspect that the host stopped some of the VM's cores. One thing of ours would have made that worse: the node lowered its heap limit for each
  16 MB that the child grew, and each change stops all goroutines. It now does so a few times in a build.
- `SCHED_IDLE` also puts a thread's disk writes in the idle class, where the Raft log's fsync could come to wait for them. The child sets the lowest ordinary class.
