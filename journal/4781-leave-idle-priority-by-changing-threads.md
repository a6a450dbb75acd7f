# Work leaves idle priority by moving to another thread, and keeps to a container's quota

Status: current. It changes [1980](1980-idle-priority-with-a-yield.md).
Subject: Pacing a build.

## The problem

Idle priority has no minimum, so under a surge of traffic the worker must leave it. Linux allows that only with `CAP_SYS_NICE` or `RLIMIT_NICE`, which most users lack.
Their node killed the worker, and began its tasks again. A task that is longer than the time between two surges might never end.

Also, priorities mean nothing to a control group's quota: a worker that uses it up stops the node too. The default of `--memory` read only the root of version 2, and so missed a systemd unit's limit and all of version 1.

## The options

| | |
|---|---|
| No idle priority without privileges | Rejected: [1980](1980-idle-priority-with-a-yield.md) measured a p99 of writes of 14.5 ms against 9.6. |
| A second process for new sessions | Rejected: the sessions that have begun stay starved. |
| `SCHED_RESET_ON_FORK` | It does not reset idle priority. |
| Change threads between two commands | Rejected: a command may need a second of CPU, and a starved thread gets 0.3% of a core. |
| **Only a session's own thread is idle, and its goroutine moves at the next yield** | Chosen, for nodes with and without privileges. |

An earlier trial, whose code and raw results were not kept, did the same and was left with a thread at idle priority that it could not explain. We think that the cause is this: between its unlocking and its end, the old thread is an ordinary one of Go's, and any thread that it starts inherits its priority.
So we do not chase one thread. `endStrays` ends free threads until `/proc` shows none that is idle. `TestWorkLeavesIdlePriorityWithoutPrivileges` checks every thread after each change.

The cost is that the worker's collector and monitor run at ordinary priority. On saturated cores the move can take a second or two, so a privileged node still lifts the threads at once.
A worker counts as stopped only if its CPU clock stands still. Ticks of 10 ms could not tell that from starving.

## The quota

Every half second the worker's share moves half of the way to 80% of the smallest quota above the node, less what all in that group use. Half, because the nodes of `ledgerline dev` share one quota and all claim the same rest.
That is tested with copies of the kernel's files, and as a model. It has not been measured under a real quota.

## A wrong turn

The walk up the hierarchy first ended at `.`, which the path `/` never reaches. Its test took 63 GB before it was stopped.

## On a running cluster

Three nodes as the user `nobody`, on four cores, built a text index under light traffic while six spinning processes took those cores for 7 s.
The one worker that had idle threads had left them within 3 s, and all went back to idle priority later. No worker was ended. During the move the worker had 58 threads, since each session runs `endStrays`.
