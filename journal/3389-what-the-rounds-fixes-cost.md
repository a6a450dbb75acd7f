# What the fixes from 5bde22ab to 91fec8d8 cost the main job

Status: current.
Subject: Benchmarks and runs on separate machines.

`ROWS=2000000 RUNS=1 bench/tallow.sh ledgerline`, three times for each commit in turn, on a machine that ran nothing else.

| | 5bde22ab | 91fec8d8 |
|---|---|---|
| Build, in seconds | 2.9, 2.0, 2.2 | 2.3, 1.7, 2.8 |
| Peak, in requests a second and core | 7,500, 7,800, 8,600 | 8,400, 8,000, 8,300 |
| Unharmed | 0 of 3 | 0 of 3 |

Every answer was right. The ranges overlap, so these runs show no cost. They could hide one of about a tenth.

## Again, up to 74d274c3

That adds two readings of the clock to each commit ([3550](3550-a-commit-ends-by-its-nodes-clock-too.md)). The method is the same.

| | 5bde22ab | 74d274c3 |
|---|---|---|
| Build, in seconds | 2.5, 2.1, 2.4 | 2.0, 1.5, 2.1 |
| Peak, in requests a second and core | 8,400, 8,800, 8,200 | 9,500, 8,500, 8,000 |
| Unharmed | 0 of 3 | 1 of 3 |

Every answer was right, and again no cost shows.
