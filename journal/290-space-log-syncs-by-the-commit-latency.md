# Space the log's syncs by a third of the commit latency, and give a node on shared cores twice its share

Status: current, but for the number of processors, which [410](410-fewer-processors-on-shared-cores.md) lowers. It reverses a decision of [95](095-hold-proposals-during-a-sync.md).

## The problem

On the same cores, with the new index in use, our peak was about three quarters of PostgreSQL's. The profile was flat: a quarter in system calls,
a third in Pebble, and nothing else over a tenth. And at our peak 10 to 25% of the cores' time was idle.

## Measuring through the noise

All figures are measured ([raw results](../bench/results/request-cost.txt)), with three nodes on six cores of a VM and the clients on its other two, unless it says otherwise.
One setting cost from 73 to 123 µs a request in five turns of a second, so a few alternating runs cannot see 5%. That is probably why entries 47, 95 and [155](155-shared-raft-connection.md) found nothing in spaced syncs.
A throwaway build therefore switched settings every 0.3 s, in random order, for 12 to 50 rounds. The paired ratios have a standard error of 2 to 4% flat out, and of 1 to 2% at a fixed rate.
Settings that should have been equal have differed by up to 8%, so those errors are too kind, and we trust only what repeats.
This method cannot see slow effects, such as compactions, and it does not give p99.

## Spacing the syncs

The log synced whenever it had something to write, so it always did: 1,200 to 2,100 times a second. Each sync costs CPU, sends a frame to each peer, and keeps one of Go's processors until the runtime notices.

| Change in throughput | Flat out, 384 connections | 64 connections | 8 connections that only write | A commit at half load, ms |
|---|--:|--:|--:|--:|
| No spacing | | | | 1.21 |
| 1.5 ms apart | +14%, +10% | +4% | | 2.10 |
| Half of the commit latency | +8% | +12% | -15% | 1.51 |
| **A third of it, 3 ms at most** | +8% | +15% | -4% | 1.35 |
| A third, with proposals sent during the delay | +4% | | | 1.20 |

A fixed interval would slow a few clients on a fast disk severalfold. A fraction of the commit latency bounds the relative harm, and grows when the node is busy or its peers are far.
We did not tie it to CPU utilization, because a build raises that, and would then raise the traffic's p99.
After these runs we made the log skip delays under 250 µs, which should remove the 4% loss; we did not measure that again.

With 16 nodes on two VMs, the machines' CPU for a request fell by 4% flat out and by 6% near the peak. At half of peak on three nodes it saves nothing.

## A bug, and the figures after it

While a write was delayed, the log reported a negative time for it. The search for slow machines adds that time to its pings, as an unsigned number. So peers called any busy node slow, and it gave up its leaderships.
No test noticed. We did because a statement cost 1.1 messages instead of 2.4: one node of three led every shard. The table above was measured with that bug.
Without it, and with four processors, spacing gained 5 and 7% with 64 connections, 5 and 0% with 384, and 4% on 16 nodes, where it saved 6% of the CPU.

## Processors

`dev` gave a node its share of the cores and one more. A closed loop gathers at whichever node is slowest for the moment, because of a flush, a compaction or a collection, and that node could not use the idle cores.
With four processors instead of three the peak rose by 7, 12 and 9% in three series, and by 5 and 6% in two without the bug. With six it rose by 8 and 16%, though two early runs that started with six were far slower. At half load four cost 4% more CPU, and two 12% less at twice the latency.
`dev` now gives twice the share. A node on a machine of its own is not affected.

## What gained too little

| | Result |
|---|---|
| Giving a call to the worker that became idle last, whose stack is in the cache | 2%, within the noise. Kept, as no new mechanism |
| Reusing the messages given to Raft, and the log's records | Not timed. Kept. Two fifths of all allocations are inside etcd's Raft, and all of `mallocgc` is 5 to 7% |
| The log's writer giving up its processor before it syncs | -10% with three processors, +3% with four |
| The log's writer yielding to runnable goroutines, in place of a timer | +3% on 16 nodes |
| Applying 256 entries at a time | Nothing |
| A Raft log of 256 MB, so that flushes are fewer | Flushes and compactions 5.3% of the CPU, against 6.7% |
| Profile-guided optimization; huge pages for Pebble | Nothing, in clusters that ran side by side |
| A kernel time slice of 1 or 3 ms, not 200 µs | -1 to 6% more throughput on three nodes, and 1 to 9% less CPU on 16. Not taken: the short slice is there for p99 during a build ([47](047-row-cache-and-short-time-slices.md)), which we did not measure again |

## Did removing the inline handlers raise p99?

[240](240-remove-mechanisms-that-gain-nothing.md) left that open. At 22,000 requests a second, in six alternating turns, p99 of writes was 9 to 270 ms with them (median 39), and 9 to 202 without (median 22).
The host's noise is far larger than any effect, and nothing suggests putting them back.

## What is left

**Both targets are missed.** With [291](291-coalesce-writes-while-calls-are-slow.md), in eight alternating pairs, our peak was 0.76 to 1.00 of PostgreSQL's, with a median of 0.88.
At half of peak a request costs 159 to 175 µs here, no less than before, against a target of 150 and PostgreSQL's 131 to 137. Only settings that trade latency for it came near: two processors (146 µs), or fixed delays of writes and syncs together (157).

On 20 million rows the largest item is now a read that misses the row cache: 18% of the CPU, over a third of it in finding and opening a file on each level. MVCC garbage collection's searches are 3% more.
