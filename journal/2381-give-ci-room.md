# Give CI room, at the cost of its time

Status: current.
Subject: Fault tests and the checker.

[1830](1830-two-tiers-and-a-ci-that-fills-the-machine.md) ran all steps side by side, in 25 minutes. Many runs then failed, each on one or two other tests.
Some failures were real bugs that a stall exposed. Others were nodes that lost their leases for want of a core.

| Schedule | Elapsed | Load average on 32 cores | Failures by chance |
|---|--:|--:|---|
| All side by side | 1,391 and 1,493 s | over 100 | One in those two runs: a false deadlock ([2300](2300-a-victim-finds-its-deadlock-twice.md)) |
| Unit tests first, as before 1830; two slots for a cluster under the race detector | 2,155 s | up to 275 | Three |
| **The same with three slots, and the simulation's seeds in one pool** | 2,256 s | mostly 25 to 90 | None |

The last two rows are single runs, and both had other work beside them, the second row much more. So they do not give each change's own gain.
No test's limits, timing or workload changed. The aim of 15 minutes is missed by far, and fewer stalls will also expose fewer bugs. Stopping a process on purpose finds those more cheaply.

## A stall that stepped the time

One of the three failures said that two nodes had heard of a second timekeeper. The logs showed none, and no step of the time either.
We first suspected the cold start, which that test has. But the timekeeper read its raw clock, and only then the highest time that it had heard of.
If it was descheduled in between, it took itself to be behind, and stepped the cluster's time by the stall. Steps under 100 ms are not logged.
A step forward is safe, but other nodes count it and raise an alert. It now reads the two in the other order. A unit test shows the step; that it caused this failure is inferred.
