# One start with an absurd wall clock made all rows unreadable

Status: current.

**How it showed.** An independent check started a node with its wall clock in April 2262. The rows could not be read again, even after the clock had been corrected.

**The cause.** A cold start takes the wall clock's time if that is above the timestamp limit, and cluster time never goes back. Timestamps overflow in 2262.

**The fix.** A cold start ignores a wall clock that is before 1970 or after 2200, and logs that. It goes on from the limit, which is always safe.

**The test.** `TestAStartWithAnAbsurdWallClockLosesNothing`.

**The cost.** After such a start, the times in the system views lag by as long as the cluster was down, until its next cold start. A cluster that has already overflowed is not repaired.
