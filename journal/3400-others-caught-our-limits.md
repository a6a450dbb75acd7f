# A handler for OTHERS caught our own limits

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check. A function that called the missing `txid_current()` returned its handler's fallback. A trigger would have lost its write in the same way, also on a node that is short of memory or disk.

**The cause.** [3330](3330-a-handler-swallowed-an-outage.md) kept faults from handlers. But whoever writes `WHEN OTHERS` also counts on PostgreSQL's features and limits.

**The fix.** `OTHERS` skips each error at which PostgreSQL might have succeeded: a missing feature, classes 53 and 54, 40P01 and 55006. A handler that names one still gets it. A deadlock is among them because an attempt that runs again keeps its locks, and so can meet one that PostgreSQL would not.

A bare `RAISE` used to forget where its error had come from. An outer handler then took a routine's own 40001 or 57P03 for the cluster's. It now keeps that.

**Rejected.** To withhold every 0A000 would break the usual lenient cast, as PostgreSQL gives that code for `'NaN'::numeric::int`. Errors cross the network, so ours are known by the end of the message that `pgerr.Unsupported` writes. To withhold class 55 would break the usual handler around `lastval()`.

**The cost.** Where PostgreSQL would have met its own limit or a deadlock too, the statement fails with that error, though `OTHERS` would have caught it there.

**Not covered** were the refusals of an invalid index and of an upgrade: see [3530](3530-others-caught-an-upgrades-refusal.md).

**The test** is `TestOthersCatchesOnlyWhatPostgresWouldRaise`.
