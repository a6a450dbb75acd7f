# A waiter committed before the holder of its advisory lock

Status: current.
Subject: Time (bug).

**Found by** an independent check. On a node that was 60 ms from the timekeeper, a lone `INSERT` that had waited for an advisory lock got an earlier timestamp than the lock's holder, in a third of the tries (L1, P2b).

**The cause.** The commit took the lower end of its node's clock, with no round after the wait. The lock came through etcd, which carries no time.

**The fix and the test** are those of [6300](6300-a-commit-follows-what-it-waited-for.md).
