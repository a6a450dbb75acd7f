# Cluster time stood still in a cold start, and a lease with it

Status: current.
Subject: Time (bug).

Seed 1799600000133 of the simulation failed at 58acb3e0: a node served 10.5 s after it had been cut off from etcd, with a lease of 10 s.

Its lease had not expired. The snapshots in the history showed that cluster time had been 12.4 s ahead of the wall clock, and was only 8.2 s ahead after a cold start of the timekeeper.
A cold start begins at the wall clock or at the timestamp limit. The wall clock was behind, and the limit was only 3 s on, although 7 s had passed without a time. No answer was wrong, but every lease was 4 s longer.

To let the checker allow for that would ease it. To add the timekeeper's wait to the limit would make every such start leap, and end leases early.
So a cold start now also counts on from the node's own last sample, expired or not. That is never beyond where the time would have been anyway.

A timekeeper whose process has had no sample had only the limit: see [3388](3388-a-cold-start-asks-for-expired-samples.md).

Test: `TestAColdStartCountsTheTimeSinceItsLastSample`.
