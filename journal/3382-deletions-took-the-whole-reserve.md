# Deletions took the whole reserve

Status: current.
Subject: Bugs that independent checks found.

**How it showed.** An independent check inserted until it got 53100, deleted the rows in batches, and dropped the table. The cluster never took a write again. No fault was needed.

**The cause.** A full disk admitted every `DELETE`, and tombstones take space for a retention. With nothing left, the log could not take the table's removal.

**A wrong guess.** We took this for [3381](3381-a-drop-stopped-every-full-node.md), whose fix changed nothing here.

**The fix.** Once half of its reserve is gone, a leader admits only another megabyte of deletions. Small ones thus still work on a disk that another program has filled. The leader's disk stands for its followers', of which it knows only whether they are full.

**The cost.** A large `DELETE` on a full cluster can now get 53100, where the manual promised that it goes on. It cannot be stored without space, so the choice was between that error and the outage.

**Test.** `TestLargeDeletionsStopBeforeTheReserveIsGone`. The original case now frees its space on one node and on three.
