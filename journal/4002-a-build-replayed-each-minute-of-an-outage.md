# A build replayed each minute of an outage

Status: current.
Subject: Index changes: schema leases, jobs and uniqueness.

**How it showed.** In one run of 20 on a very busy machine, the build that each release's stored directory holds did not end within two minutes. It failed for the four older directories, and not for the one stored that day.

**A wrong guess.** We blamed the worker's idle priority, and eight spinning processes on the node's core did reproduce the wait. But there was no worker, and the job's profile said `catch-up 39.12s`, for two writes.

**Cause.** A pass covered at most a minute of the side logs, and each pass ends with a write to etcd. The directories were 41 hours old, and cluster time skips an outage. So the build made some 2,500 empty passes.
A build that is paused for a week, or a cluster that is down, pays the same, with a call to every node for each pass. The test would have become slower each day until it always failed.

| Option | Why not |
|---|---|
| Pass over the recorded skips of cluster time | It does nothing for a long pause on a quiet table |
| Each shard replies with the time of its next write | A new field, and a thin trickle of writes still takes a pass for each minute |
| **Double the span after each quick pass** | Chosen. A week takes 14 passes |

The minute was meant to bound the work that a failure wastes, and did so only through the rate of writes. A wider pass is now given up after a minute of real time, and the span starts small again.
`TestTheDirectoryOfEveryReleaseOpens` counts the passes.
