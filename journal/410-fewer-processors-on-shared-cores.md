# Give a node on shared cores two processors more than its share, and leave the inline handlers removed

Status: current. It replaces the number of processors of [290](290-space-log-syncs-by-the-commit-latency.md).

## The problem

With three nodes on eight shared cores, a request cost 6 to 19% more CPU than at `d48e71f`. The suspects were the new planner, privilege checks, activity tracking, the failure detector,
the `machine` package, and what [240](240-remove-mechanisms-that-gain-nothing.md) had removed. All figures are measured ([raw results](../bench/results/request-cost-and-hot-row.txt)).

## Two causes

**Six processors instead of four.** Entry 290 changed `dev` from a node's share of the cores plus one to twice its share, after measuring four against three on six cores. On eight cores that rule gives six, which nobody measured.
Six cost 5.1% more CPU than four at half load and 3.8% more at peak, for no more throughput. `d48e71f` with six cost 8% more at half load than with its own four. The rule is now the share, rounded down, plus two, which gives four in both cases.

**Every point read searches the memtable again, with a new iterator.** Entry 240 removed the shortcut of [98](098-skip-the-memtable.md) as gaining less than the noise. In profiles of the two versions, taken at the same moment on the same cores,
the store's point read rose from 9.8 to 13.0% of the CPU, and in a second pair from 12.8 to 18.2%. The SQL layer, `table`, `txn` and the transport each rose by half a point at most. So the planner, the privilege checks and the failure detector are cleared.

**That second cause is still there.** With four processors we cost 4% more than `d48e71f` at half load, and 10 to 19% more at peak, in three rounds in which our table had taken twice as many writes. The profiles explain only about five points of that.
A quick copy of the shortcut cost 138, 165 and 175 µs at peak, against 156, 149 and 155 without it, so it has yet to show a gain. It also obliges every writer of a version to raise a mark, and it once hid a lost update ([110](110-reused-iterator-missed-a-commit.md)). We did not restore it.

## What was not the cause

Our first guess was the raw socket calls, the senders that wrote to the socket themselves, and the handlers that ran on a connection's reader. We built all three again, and switched them on and off in 48 rounds, by the method of entry 290.

| Change in CPU for a request, % | Flat out (error about 1.5) | At 22,000 a second (about 0.7) |
|---|--:|--:|
| Raw socket calls | +3.0 | -0.6 |
| Senders write | -0.7 | +0.8 |
| Cached reads served by the reader | +1.5 | -0.1 |
| All three | -0.3 | +0.1 |
| The kernel's time slice at 3 ms | +1.8 | +0.9 |
| Applying 512 entries at a time | +0.8 | -0.5 |
| No coalescing of writes ([291](291-coalesce-writes-while-calls-are-slow.md)) | +6.3 | +0.2 |
| **A connection's writer always yields first** | +0.1 | -1.3 |
| Three processors | -0.2 | -4.8 |
| Timer slack of 2 ms, not 0.5 | -3.5 | -4.0 |

So those removals were right, and the short time slice and the coalescing stay. The writer now always yields, which is less code than deciding when. Three processors lowered the peak by 2%, and made reads a fifth slower at half load.
Huge pages for Pebble's memory left the profile as it was.

## Timer slack, not yet changed

With 2 ms of slack, three Tallow runs cost 5 to 11% less at half of peak, and their builds were a fifth shorter, with the same p99. But the peak was 3% higher in the paired turns, about the same in those runs, and 7 to 11% lower in another series.
And the build's worker and pace were replaced after those runs. It is one constant, `tuning.timerSlack`, and the first thing to measure again.
