# What the fixes from 5bde22ab to 1a2b514d cost the main job

Status: current.
Subject: Benchmarks and runs on separate machines.

`ROWS=2000000 RUNS=1 bench/tallow.sh ledgerline`, three times each and in turn, on an otherwise idle machine with 32 cores of an AMD EPYC. No cost shows beyond the noise.

| | Build, s | Peak requests a second and core | Unharmed |
|---|---|---|---|
| 5bde22ab | 3.36, 2.41, 2.01 | 7,177, 7,661, 7,775 | 0 of 3 |
| 1a2b514d | 1.75, 2.82, 1.72 | 8,506, 7,847, 8,419 | 1 of 3 |
