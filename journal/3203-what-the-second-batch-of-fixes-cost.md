# What the fixes from 335c6a24 to 9f16402e cost the main job

Status: current.
Subject: Benchmarks and runs on separate machines.

`ROWS=2000000 RUNS=1 bench/tallow.sh ledgerline`, three times for each commit in turn, on a machine that ran nothing else.

| | 335c6a24 | 9f16402e |
|---|---|---|
| Build, in seconds | 5.8, 2.4, 2.4 | 1.8, 1.4, 3.3 |
| Peak, in requests a second and core | 8,200, 8,400, 9,100 | 8,000, 9,100, 7,400 |
| Unharmed | 0 of 3 | 0 of 3 |

Every answer was right. The ranges overlap, so these runs show no cost. They could hide one of about a tenth.

One change to a fault test in that span had its independent verdict too late for its own entry. 46defe71, which keeps the premise of a row lock that is lost in a block's commit, is as strict. But it no longer covers `READ COMMITTED`.
