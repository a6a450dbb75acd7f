# Start a slow machine's build tasks on another replica too

Status: current.

## The problem

On 24 small VMs the slowest task of each phase took about twice the median. The owner can *race* a node: it starts the node's task on a rival replica too, and takes
whichever finishes first. It did so only at twice the median and two seconds, and only against a node that had done less than half of the usual work. A machine at
half speed was never raced, and so doubled a build.

## Options

The times are arithmetic, for two tasks a node and one node at half speed.

| Option | Time | Against |
|---|--:|---|
| As it was | 2 | |
| **Race a node that would finish later than a rival** | 1.5 | The loser's work is wasted. |
| Replicas take ranges of a shard from each other | 1.2 | Only for scans and verifications: a load's ranges are known once one node has all its entries. And see [174](174-helpers-within-a-build-task.md). |

Once half of the tasks are done, the owner knows the usual work of a node, and how long one task takes alone. Two seconds later, it races any node
that needs longer than that for what it has left. As before, such a node gets no task in the later phases. Two things came with it:

- Its tasks go to the replicas that have taken over the fewest tasks so far, so that one replica does not get both.
- The loser of a race is stopped. It used to run to its end, on the pace of the next phase.

A phase of two or three seconds gains nothing from this. That is intended: a brief stall should not cost a second scan.

## Measured

Six nodes, twelve shards, 48 million narrow rows, no traffic. Each node shared one core with three busy loops, or the slow one with seven. [The output](../bench/results/helpers.txt) is kept.

| | Build, s | Scan | Load | Verify |
|---|--:|--:|--:|--:|
| None slow, before | 18.1, 18.2 | 6.1, 7.3 | 9.8, 9.1 | 1.7, 1.5 |
| None slow, now | 20.1 | 7.5 | 10.0 | 2.4 |
| One slow, before | 39.3, 58.0 | 14.0, 19.5 | 18.1, 33.7 | 5.0, 4.2 |
| One slow, now | 28.9, 22.7 | 9.7, 9.4 | 15.7, 10.2 | 3.0, 2.7 |

So it costs 1.25 to 1.6 times, not 2.2 to 3.2. Other work shared the machine, and the runs vary much. With none slow, all pulled the same bytes in the same calls, and we take their difference for noise.
A slow machine must still receive and ingest the files of all its replicas.

## The forced flushes stay where they are

In one build on the 24 VMs, under traffic, the scans waited 0.78 s for their flush at the median and 1.19 s in the slowest task. We thought of beginning it earlier.
But all steps before the scans took 0.5 s together, and a second flush would still have to follow the pin. And a flush is paid from the same share as the tasks, so
on a node at its minimum share, to overlap them saves nothing. It is at most a memtable or two, whatever the size of the table. We built nothing.
