# The checker overlooked a lease that a skip of time had ended

Status: current.
Subject: Fault tests and the checker.

**How it showed.** Seed 1799500100159 of the simulation, at 5bde22ab, reported a read from a node that had no lease at 62.7 s, nor at 66.5 s. Leases lasted 10 s.

**Wrong guesses.** The node had logged a lease at 63.5 s, and was killed at 64.8 s. We suspected that its next process had released that lease, and then that a paused owner had swept it away. Either would have broken P3.

**The cause.** A replay printed every lease record, and had the same trace. The record was there all along. With two of the time quorum's three members stopped, the cluster's time had skipped 7 s, and so the lease had expired.
The checker holds that no whole lease fits between two readings that are less than half a period apart, and measured that in real time.

**The fix.** It adds the skip, of which the clients' snapshots give a lower bound. That counts only if a reading or the node's log shows a lease in between. The saved history then passes.

**Test.** `TestASkipOfTimeEndsALeaseBetweenTwoReadings`.
