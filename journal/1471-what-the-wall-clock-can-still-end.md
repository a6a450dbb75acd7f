# The wall clock can still end advisory locks and retained snapshots

Status: current. [2122](2122-known-bugs-by-kind.md) fixes both. Each gives an error, and neither loses data or gives a wrong answer.

**How they showed.** An independent check gave each node a wall clock of its own.

**A step on every node ends advisory locks.** A step forward cannot be told from a suspension, so each node forgets the time. With nobody to ask, the next timekeeper makes a cold start, which skips up to 9 s.
That uses up the advisory leases, and their sessions get 57P01. A step on some nodes does no harm. The test is `TestKnownBugAStepOfEveryWallClockEndsAdvisoryLocks`.

No fix was tried. A shorter skip needs every node to vouch for the highest timestamp that it has used, which is a new rule in the clock's protocol. A longer lease would keep a dead node's locks for longer than is promised.

**A start with a fast clock ends retained snapshots.** A cluster that starts with its clock two hours fast sees what one sees that was down for two hours. A snapshot that was retained for one hour then gets 72000.
The test is `TestKnownBugAStartWithAFastWallClockEndsARetainedSnapshot`.

No fix was tried. If a cold start ignored the wall clock, every time in the system views would lag by the sum of all outages.
