# A false alarm for a lease that was granted late

Status: current.

**How it showed.** Seed 7 of the simulation, which CI runs, failed at `11e74c6`: a node had answered between two readings in which it had no lease.

**The cause** was in the checker. It held that no lease fits between two readings that are half a period apart. But a lease runs from when it is asked for.
This node was stalled, and its lease of 2 s was granted with less than 0.4 s left. A third reading, between the two, saw that lease. The answer was right.

**The fix.** A node logs how much is left of a lease that follows a time without one. The check excuses a step that ran within such a lease, if less than half a period was left.
Every earlier hand-made history keeps its verdict, and there are three new ones. Seed 7 then passed with the same trace. Any other seed could have met this.

**An independent check** reproduced the failure at `a4aea35`. The node logged a lease with 303 ms left at 12.70 s, a reading saw it at 12.85 s, and the step ran at 12.89 s. So the old check was wrong.
But the new one believed the log even if a reading within the logged lease showed none, which is the very bug that it looks for. Now such a reading refutes the log, unless it ends in the last 100 ms of the lease or later.
Two more hand-made histories show that, and seed 7 passes with the same trace. To demand a reading that saw the lease would bring the false alarm back, since a late lease can fall between two readings.
