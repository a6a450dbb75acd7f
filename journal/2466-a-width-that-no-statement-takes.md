# A width that no statement takes

Status: current.
Subject: Backups, restores and undo (bug).

**Found by** an independent check. A `bigint` key of nanoseconds was routed by ranges of a year, and became a `timestamptz`. Every restore ended with 22023.

**The cause.** The width kept its number, which now meant a thousand years, and `route_by` takes 100,000 days.

**The fix.** A definition prints at most that, which also serves catalogs that have such a width already. An existing backup's table is made without the routing, which is named ([2462](2462-a-restore-stops-at-no-refusal.md)).
The width affects only speed.

**The test** is `TestARangeKeyThatHasBecomeATimestampIsRestored`.
