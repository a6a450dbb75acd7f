# One budget for all tests

Status: current, but for its last paragraph: see [4050](4050-the-race-detector-takes-a-third.md).
Subject: Fault tests and the checker.

**The problem.** CI failed on a different test each time. A sample during one run showed about 200 runnable threads on 32 cores, half of whose time the host was taking.
A turn ([2381](2381-give-ci-room.md)) cost the same for seven nodes as for one, and unit tests and the simulation took none.

| Option | Why not, or why |
|---|---|
| Fewer slots | Most clusters are idle, so the run grows and a few busy ones still meet. It does not see what the host takes. |
| Cores of its own for each cluster | It changes the timing of every test, and the busy ones would reach their limits. |
| **Slots by nodes, and a turn begins only while 30% of the cores were idle for 200 ms** | It follows the real load, and stolen time is not idle. The slots bound what can become busy later. |

These were weighed by argument. A quarter of the slots is handed out in any case, or another program could stop the run.
A package of unit tests and a seed get their turns from a wrapper, `inturn`. It lets the packages in `test` pass, since a process that holds one turn and waits for another can deadlock.
The simulation and the clients now begin after the quick tier, whose default timeout counts its waits.

No test's limits, workload or seed changed. A quieter machine does make fewer stalls by accident, so a soak on crowded cores is still worth its time.

**A thought that we dropped.** Seeds from the commit's hash would let a run predict the next. But the seeds that fail show bugs, and that would only hide them.
