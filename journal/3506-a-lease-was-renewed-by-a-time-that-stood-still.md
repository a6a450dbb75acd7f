# A lease was renewed by a time that stood still

Status: current.
Subject: Time (bug).

**How it showed.** Seed 1799540000193 of the simulation, at 1dd59409. Two nodes answered reads for a second while `ledgerline.nodes`, asked elsewhere, showed their leases as expired (P3a). No answer was wrong.

**The cause.** The network was split between the timekeeper and most of the time quorum, whose new epoch had begun eight seconds ahead. On that side time stood at the epoch's value, and on the timekeeper's it ran on from there.
Both sides reached etcd. So the two nodes kept renewing a lease whose end did not move, and each renewal put off the deadline of [3391](3391-a-lease-ends-by-its-holders-clock-too.md).

**The fix.** A renewal puts off the deadline only if the node's time has changed since the last one. A node whose time stands still for a whole period now gives 57P03 until it runs again.
With the default lease of ten seconds, its sample of the time expires sooner anyway. It also narrows what [3550](3550-a-commit-ends-by-its-nodes-clock-too.md) leaves.

**What is left.** Each node counts from when it first asked at that time. One that learns of the epoch later than the timekeeper outlasts its lease by that much. In this seed that was 67 ms, too short for the checker's readings.

**Test.** `TestANodeWhoseTimeStandsStillLosesItsLease`, with the switch `clock.stand-still`. The seed takes another course with the new code.
