# Judge a write's wait against a control table that is written at the same time

Status: current.

## The problem

P4 says that an index change never blocks or refuses a write. `ledgerline torture` checked that only by stopping a job and requiring *some* writes to go on.
Hundreds of runs passed while four bugs broke the promise. A unique build on a column with three values made inserts wait 11 to 53 s. An unfinished index refused
a large write. A refused write failed a build. A unique index on 2,000 rows took 86 s to publish. The checker timed no write, and its traffic had too few
writers, no transaction near the limit, and no value that an index cannot take.

A limit on time is hard to add, because CI runs on two busy cores, where a healthy write can take seconds.

## Options

Only the last was built. The others were rejected by reasoning, and by the control's waits that it then measured.

| Compare a wait with | Why not |
|---|---|
| A fixed time | On a loaded machine, small writes to the control table waited over 2 s. On a quieter one, the bug gave about 4 s. No fixed number lies safely between. |
| An earlier phase without a change | A stall of the machine falls in one phase and not in the other. In one noisy run the control's longest wait went from 0.2 s to 2.1 s within seconds. |
| The same writer's next write to another table | While the writers are blocked, nothing measures the control. |
| **Separate writers on an identical table, at the same time** | It cannot see a build that delays all tables alike. The benchmark measures that, and `held-up` catches a wait without end. |

Errors are compared in the same way: a write may get only what the same write got on the control. So the checker need not know the exact limit of a transaction.

## The bounds

These are measured. "Loaded" is two whole runs and two busy loops on two cores. The raw output is in
[torture-experiments-before.txt](../bench/results/torture-experiments-before.txt) and [torture-experiments-after.txt](../bench/results/torture-experiments-after.txt).

| Treated / control, loaded | Plain build | Unique build, with the bug | Bound |
|---|---|---|---|
| Longest wait | 0.32 / 0.34 s, 1.19 / 1.15 s | 17.5 / 0.26 s, 19.5 / 0.41 s | 4 times, and 1 s |
| Mean wait while paused | 88 / 86 ms, 121 / 121 ms | 11,972 / 35 ms, 16,421 / 43 ms | 5 times, and 25 ms |

Under a plain build, load changes both waits many times over and hardly changes their ratio. The second bound is there because writers that queue for one value on a fast machine
might each wait under a second. It uses the mean and not the median: blocked writers send few writes, so a median describes the moments in which they were not blocked.

The experiments come after the last older check of a run. So a seed's faults meet the same cluster as before, and the duplicates that the experiments provoke
do not count as the rare race that each run must reach.

## What we got wrong

- The first large write was 28 MB with one copy in the index, and passed on the faulty server. We had assumed that entries counted toward the limit that `--memory` sets.
  It was the fixed 64 MB that refused the write, so the index now holds two copies.
- We expected duplicates that are rolled back or refused to starve a unique index. Six such workloads did not. Only a duplicate that is committed and at once deleted did.
- A steady stream of those starved the build in only three runs of six on a busy machine, because a scan that happens to see a duplicate ends the build. A second experiment
  now holds the build just before it publishes, and makes and removes the duplicate then. That starved it in six runs of six.

## What it found next

With the four bugs fixed, `large-write` still failed on a loaded machine with a lease of 2 s: the insert got no answer in two minutes, and the control's longest wait was 2.7 s.
In a separate trial the shards' count of refusals for a stale lease rose by 55 to 81 during each such insert. We infer that the commit, with its index entries, takes longer than what is left
of its lease, and is then derived again from the start. With a lease of 10 s the same inserts took 4 to 7 s, and none was refused. The bound was left as it is.
