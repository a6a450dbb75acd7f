# A dead node's advisory locks stayed in pg_locks, and its pids were given again

Status: current.
Subject: Transactions, isolation and locks (bug).

**How it showed.** In an independent check a queue never took up a job again, since `pg_locks` showed its lock a minute after the holder's node had died. In another, a new session of the restarted node had the holder's pid, was shown the lock as its own, and got 40P01 for it.

**The cause.** Only a request for the same lock, or a new lease, revoked a lease that had ended. And each process numbers its sessions from 1.

**The fix.** Whoever lists the locks revokes such leases. A starting node asks etcd which of its pids have records, and does not use those. If etcd does not answer in 2 s, it begins at a random number.
To tell sessions apart by their leases would not do, since clients know only the pid.

**Test.** `TestNoSessionPassesForTheDeadHolderOfAnAdvisoryLock`.

**The cost.** One read of etcd at a start.
