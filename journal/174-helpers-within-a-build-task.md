# Let helper goroutines share one shard's build task

Status: current.

## The problem

A shard was one task. At 30 billion rows a machine leads two shards of 37 million, so an idle or `full` build used two of its 16 cores ([148](148-wait-for-a-slow-network.md)).

## Options

| Option | Against |
|---|---|
| More shards | Every scan and wide commit pays for them, always. |
| Tasks for ranges of keys, handed out by the owner | Replicas have different files, so ranges must be agreed first. Every destination would have more sources to account for. |
| Sort: send each entry to one of several sorters, by bounds from a sample | The first pages are the oldest rows. They say nothing about a column that rises with the key. |
| **Helpers inside a task** | They cannot take work from another machine ([175](175-race-a-slow-machines-tasks.md)). |

We built only the last. A helper is an extra goroutine that works on the same task. It changes no message, and a task's result is what it was.

- A scan's or a verification's helpers each take the next key range of the SST scan.
- A load's helpers take pages, and sort them into runs of their own. Each block of a run remembers its first key. Those are an even sample, so they cut the merge into equal ranges.
- A helper needs one of the slots that bound the tasks' memory. It gets one only if the pace has a core for it, and leaves when a task waits or the share has halved.
  So at the minimum share there are none.

The test of that found a bug. A paused worker gives up its slot and keeps its memory, and the next worker started a helper in that slot.

## Measured

One node, two shards of 20 million orders, idle, all in the page cache, `--memory 16GB`. Two builds of the buyer index each; [the output](../bench/results/helpers.txt) is kept.

| | Cores | Build, s | Scan | Load | Verify | Million rows a second | CPU µs a row |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 16 | 8.7, 9.5 | 4.6, 4.9 | 3.1, 3.6 | 0.86, 0.93 | 4.4 | 0.44, 0.48 |
| Now | 2 | 8.5, 8.2 | 4.6, 4.5 | 2.9, 2.7 | 0.90, 0.86 | 4.8 | 0.41, 0.39 |
| | 4 | 5.0, 4.8 | 2.4, 2.2 | 2.0, 1.9 | 0.50, 0.61 | 8.2 | 0.44, 0.41 |
| | 8 | 3.3, 3.2 | 1.5, 1.5 | 1.3, 1.1 | 0.42, 0.38 | 12.4 | 0.56, 0.53 |
| | 16 | 2.4, 2.1 | 1.3, 0.9 | 0.8, 0.8 | 0.24, 0.24 | 17.9 | 0.64, 0.63 |

On two cores both are busy throughout, so the times give the CPU of a row: about 0.22 µs to scan, 0.14 to load and 0.04 to verify. That has no network and no copies.
Three VMs spent 0.27, 0.43 and 0.02 with both. A row costs half as much again on 16 cores. We did not look into why; other work shared the machine.

With 4 cores or more, a second build took the process to 2.6 GB, against 1.4. With `--memory 512MB`, six nodes of 8 million rows each stayed below 330 MB.

Small builds, on six nodes and an overloaded machine, twice each: an empty table took 0.39 and 0.43 s before, and 0.43 and 0.37 now.
A million rows took 0.93 and 0.88 s before, and 1.53 and 0.79 now. That shows no cost, but could hide one.

## Left

- Under traffic the share is what limits a build, and it is seldom above two cores. There this changes nothing. We did not measure it there.
- A shard's copy to a replica is still one stream, with a round trip for each 128 KB. On the three VMs the slowest link set the load's time.
- The search for duplicates and the comparison of `check_index` read a shard in order, on one core. So does an extra pass of a merge that has too many runs for its memory.
