# Forecast a build's load from what its scans derive

Status: current.
Subject: Backfill: scanning, sorting and SST ingestion.

## The problem

`seconds_left` said 42 s one second before the end, and 19 minutes after a resume. It took the scan for two fifths of every build. For a partial index that is nine tenths, and for long keys far less. And it counted a pause as slow progress.

## Options

| | |
|---|---|
| Weigh the phases by the sample before the build | It does not time expressions, and it is not in the job's record. |
| Learn the load's speed once that begins | Too late. |
| **Each scan forecasts the load of its entries** | Chosen, and the only one built. |

A scan counts rows, entries and their bytes. Rough constants, read off the profiles of [1960](1960-a-build-works-in-batches.md), say what scanning and loading those should cost. The scan's real time over its expected time
gives the core's speed, up to a factor of two; beyond that we blame expressions, which a load does not evaluate. The two sums weigh the phases. Time in a pause is left out of the speed.

## Measured

The estimate over the truth, under traffic, with 10 million rows:

| Index | Seconds | At 20% | 35% | 50% | 65% | 80% |
|---|--:|--:|--:|--:|--:|--:|
| Three columns | 11.0 | 0.85 | 0.84 | 0.94 | 1.07 | 0.84 |
| Descending | 4.0 | 1.15 | 1.08 | 1.07 | 1.10 | 1.03 |
| Partial | 4.1 | 1.43 | 1.39 | 1.24 | 1.19 | 1.37 |
| A bigint, 8 s after a restart | 6.3 | 1.94 | 1.27 | 1.02 | 0.90 | 0.77 |
| The same | 11.0 | 0.97 | 0.84 | 0.80 | 0.75 | 0.59 |
| The same | 7.0 | 1.23 | 1.31 | 1.40 | 1.80 | 2.34 |

22 of these 30 are within a third. The truth is from the last poll that saw the job running, which was up to a second early. The pause is tested only on the meter itself.

## Next

The estimate assumes that the pace stays as it is. It leaves out the catch-up, which is long after a pause that outlasts the buffer of [1961](1961-read-the-side-log-ahead.md).
