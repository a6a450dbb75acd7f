# Judge a fleet against a server that only sends our messages

Status: current.
Subject: Benchmarks and runs on separate machines.

## The problem

No run on borrowed VMs had been under its ceiling, even before its build ([2260](2260-the-first-fleet-of-format-6.md)). The ceiling was five bare round trips at their p99.
In an earlier trial on 18 VMs, whose code and raw results were not kept, a server with no database broke it in two runs of four. So the test could only fail, and said nothing about us.

## What was built

**The floor** sends the mix's messages and syncs a log. The trial's had a client of its own. This one is a step of the benchmark, so both servers get the same
dispatcher, connections and histograms. It makes no rounds of the time quorum: those are our design, and not the machines' limit.

**Stages.** Six histograms time what a statement waits for at its gateway. One observation costs 134 ns alone, and 390 ns of CPU while two cores do nothing but contend for it
(`go test ./internal/base/stage -bench . -cpu 1,2`, on a busy machine). A request makes about two, of its 100 µs: 0.3 to 0.8%. So they are always on.
We did not sample them, since the rare stages are the ones that explain a p99.

**`LEDGERLINE_ROUNDS_AS_FOR`** has 18 nodes ration their rounds and use relays as 400 would. It is a variable and no flag, because no operator has a use for it.

**Where a build's time goes** is taken from two records on each machine.

| Option | |
|---|---|
| The job's profile | It has only the median and the slowest task, and its text is bounded. |
| Reading `/metrics` five times a second | That costs the node milliseconds each time, in the very phase that is judged. |
| **A line in the debug log for each task, and `/proc` five times a second** | Chosen. The node does nothing that it would notice. |

**Faults** need no channel between the machines. The two that are to fail watch their own nodes, and act when the right build begins.

## The questions for borrowed VMs

Processes on one machine share a kernel, a disk and their cores, and send no real packets. They can rehearse the script, and cannot answer these.

1. **Does the slice meet its marks** now that no lock is held across a round? That needs 18 machines of eight cores: more than one group of relays, each with the target's load.
2. **Where does the time of a build go at full size,** with 300 million rows and 800 shards? Its tail is set by the slowest of hundreds of machines, and its small steps wait for all of them.
   That needs as many machines as can be had, up to 250, once, for about ten minutes.

In the earlier trial, on 250 VMs, the build took 15.6 s at 375,000 requests a second and 33.5 s at 750,000, which the floor did not hold either. So the script now begins with the floor, and offers only what that holds.
