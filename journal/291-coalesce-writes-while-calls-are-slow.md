# Coalesce a node's writes to its peers while its calls are slow

Status: current, but only just within the 5% rule of [240](240-remove-mechanisms-that-gain-nothing.md). Measure it on dozens of machines, and remove it if it gains less there.

## The problem

In a large cluster few frames meet in one connection's queue. With 16 nodes on two VMs, a statement made about three writes to peers' sockets even flat out, where three nodes make 0.8.
Each is a packet or two, and wakes threads at both ends. All figures are measured, by the method of [290](290-space-log-syncs-by-the-commit-latency.md) ([raw results](../bench/results/request-cost.txt)).

## Options

| 16 nodes, flat out | Writes to sockets | The machines' CPU for a request |
|---|--:|--:|
| Each connection's writer always yields first | -24% | -3%, -4% |
| All connections write together, once a millisecond | -50% | -2% before syncs were spaced; then -8%, -10%, -9% |
| Once in two milliseconds | -55% | -4% before; then -9% |
| **Once in an interval that follows the calls' duration** | -52%, -42% | -7%, -3% |

A fixed millisecond raised the mean latency at half load by half, so it must apply only when calls are slow anyway. We rejected two signals without building them.
CPU utilization is raised by a build, and would pass that on to the traffic's latency. The commit latency is raised by a slow disk, and would slow the reads.
So the transport estimates the lower quartile of its own calls' durations. The interval is a third of what that exceeds 3 ms by, from 250 µs to 1 ms. The first write after a pause never waits.

## Results

On three nodes with 384 connections the peak rose by 1, 3 and 7%, and the CPU for a request fell by 3, 4 and 9%. On 16 nodes the peak rose by 5 and 0%. With 64 connections, or at half load, three nodes hardly engage it.

It has a price between half load and the peak. With a threshold of 2 ms, 16 nodes at 55% of their peak were 17% slower and saved nothing, so we raised it. At 75% of their peak they are still 24% slower, with no saving that we could see.
Only half of these packets left their machine. We expect more where all do, but have not measured that, nor the effect on a hot row's lock.
