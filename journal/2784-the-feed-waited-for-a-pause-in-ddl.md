# The feed waited for a pause in DDL

Status: current.
Subject: The change feed (bug).

**Found by** an independent check. While many sessions made temporary tables, the feed sent nothing.

**Cause.** A reader advanced only when no job had a reservation, since a reserving transaction's rows may be stored before its definitions.

**Fix.** It notes the time and the jobs that have reservations just after it, and advances to that time once those have ended. A job that reserves later commits its rows later.
To pass over temporary tables would have left the same bug for all other DDL.

**Cost.** None. Under steady DDL the feed is a poll or two behind.

Test: `TestOverlappingCommitsWithDDLDoNotStopTheFeed`.
