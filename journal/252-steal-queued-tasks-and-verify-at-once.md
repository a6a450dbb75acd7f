# Move queued tasks to idle replicas, and verify each shard as soon as it is loaded

Status: current. It adds to [175](175-race-a-slow-machines-tasks.md).

## The problem

On 26 machines each of a build's three phases waited for its slowest task, at about three times the median. Every node got an equal part, and
the straggler detector acts only on a node that is far behind, two seconds after half of the tasks are done.

## What we chose

- **Work stealing, by the dispatcher.** A node runs a few tasks at a time, and its poll reply lists those that still wait. A replica with no such queue gets some of them.
  Only a task that has not begun is moved, so next to nothing is done twice. With 96 shards on three VMs, 1 to 11 tasks moved in a phase (measured).
- **No barrier before verification.** The node that has loaded a shard verifies it at once, and the third phase only collects results. It fell from 1.6-1.8 s to 0.1-0.2 (measured; part of that is [251](251-scan-the-memtable-without-a-flush.md)).
  The messages are unchanged, so this works beside nodes of version 2.
- **A pull passes over a node that the dispatcher cannot reach.** Before, every load waited out its own dial, while it held a slot.
- **A dispatcher first asks which scans exist.** Stealing makes the assignment unpredictable. `TestMachineLostDuringBuild` then failed, because a new owner had every shard scanned again.

## What we did not build

- **Handing out tasks one at a time.** It balances as well, but a relay answers only when its whole group has, so each task would wait for a poll.
- **Overlapping the scan and the shuffle.** No shard's files can be written before the last scan has ended, so only the pulls and the first sort could move earlier. They compete with the scans
  for the same idle cores, and with stealing no node is idle for long before the barrier. So one barrier remains, and waits for about one task.

With about as many shards on a node as cores, every task begins at once and none can be moved. A slow node then still sets the time, up to the straggler detector's limit.
