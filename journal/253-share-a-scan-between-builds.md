# Let builds on one table share a scan, and nothing else

Status: current.

## The problem

Three indexes on one table read and decompressed it three times.

## The options

| | |
|---|---|
| One job with several indexes, at one snapshot | Cancelling, pausing or failing one of them would need new states in the job's record, and in both models. |
| **Separate jobs, of which one scans for the others** | Chosen. Nothing depends on it. |

The first build to arrive leads the scan. It waits up to a second for others on the table that the owner knows to be on their way, and names them in its polls. A node then derives
their entries in the same pass, and files them as their finished scans. The builds keep their own snapshots: the scan reports in which period each version is visible.
Afterwards each build runs its own scan phase, which finds the work done. A companion whose entry cannot be derived is only left out, and meets the error in its own scan.

Indexes with an expression or a predicate do not share, since one slow expression would hold up the others. Nor do builds that an operator has paused, or given different paces.

## What it saves

Less than we expected. Reading the table is under a third of a build's CPU time (measured, by a profile of `BenchmarkPipeline`). Deriving, sorting, writing and copying are done for each index.
