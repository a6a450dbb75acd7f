# A node forgets the time after a suspension

Status: current.

## How it showed

An independent check stopped a leader's monotonic clocks for longer than its schema lease, as a machine that sleeps does. When the leader woke, it answered reads with a row that had been updated since.

## The cause

A node extrapolates cluster time by its raw clock. If that stands still, the node wakes in the past, where its schema lease and its read leases still hold.

## The fix

NTP steers the monotonic, boot and wall clocks alike. So the leads of the last two over the first change only at a suspension or at a step of the wall clock. `rawtime.Suspensions` counts the times that either has grown by more than a millisecond.
Every reading of cluster time checks that count *after* it has read the raw clock. If the count has changed since the sample's probe was sent, the node discards the sample, and resigns if it is the timekeeper. Both leases are in cluster time, so they need nothing of their own.

We did not add the gap to the raw clock. A step of the wall clock would then have moved `Earliest` forward, and cut a commit wait short. To forget the time is safe whatever caused the gap.
For the same reason a cold start ignores a wall clock that has jumped.

The tests are `TestASuspendedLeaderServesNoStaleRead`, `TestASuspendedNodeForgetsTheTime`, `TestASuspendedTimekeeperResigns` and `TestOnlyAClockThatRunsAheadCountsAsASuspension`.

## The cost

- Each reading of cluster time reads four more clocks, without a system call.
- A step forward of the wall clock leaves a node without the time for one round trip. On the timekeeper it causes a failover. If it happens on all nodes at once, as on a lone one, there is a cold start, and statements wait or get 57P03 for about a second.
