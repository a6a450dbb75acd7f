# A restore to a time gave a later moment

Status: current.
Subject: Backups, restores and undo (bug).

**Found by** an independent check. All nodes restarted between a mistaken `DELETE` and the next run. A restore to 2 s before the `DELETE` had it applied.

**The cause.** A time was counted back from the increment's end, and the cluster's time leaps ahead by seconds at such a restart.

**The fix.** It is counted from both ends. If they differ by over half a second, the time is refused, with both timestamps. Nothing that is kept says when a leap was, or when a wall clock was set.
A smaller bound would refuse times for the ordinary drift between two runs, so a smaller shift goes unnoticed.

**The test** is `TestATimeBesideALeapOfTheClustersClockIsRefused`.
