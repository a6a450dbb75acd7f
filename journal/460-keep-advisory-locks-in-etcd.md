# Keep advisory locks in etcd, under a lease that the shards enforce

Status: current.

Rails, Prisma, Flyway and golang-migrate take an advisory lock so that only one process migrates. Two of them must never both go on, whatever fails. Nothing here was timed: the choice rests on failures, not on speed.

| Option | Why not |
|---|---|
| The shards' lock tables | A leader that fails loses its locks. Row locks may be lost, because the commit checks again. An advisory lock guards nothing that a commit could check. |
| Rows of a hidden table | They are durable, but a dead holder's row needs a lease all the same, and waiters would have to poll. |
| An elected node that keeps the locks in memory | A failover needs a grace period in which every node reclaims its locks, which is a protocol of its own. |
| etcd's `concurrency.Mutex` | It has no shared mode. And etcd's leases restart when its leader changes, and have no end in cluster time that a commit could carry. |

So each session writes one etcd key for each lock, and the keys' creation revisions order the queue, as in etcd's own recipe. An uncontended lock takes one call.
A node keeps one lease for all its records, and only while it has any, so an idle cluster pays nothing.

Three things needed more than that recipe.

- **A paused node cannot end its sessions.** So a session's commits carry the end of the lease as their deadline. The shards already refuse a commit that is later than its schema lease, and the gateway passes the earlier of the two ends.
  The test that pauses a holder in its commit is `TestAnAdvisoryLockEndsOnlyWithItsSession`.
- **A write whose reply was lost can be applied late,** after the session has unlocked, and would then hold the lock for as long as the node's lease lived. Every write therefore requires the revision of the lease's key, and a failure is followed by a renewal.
- **An upgrade from shared to exclusive must not queue behind a request that waits for the upgrader.** It rewrites its record in place, and waits only for the shared records that may have been granted.

The randomized test later found one wrong grant, once, on a loaded machine. A try to upgrade compared the queue's revisions, which do not show a deletion. If an exclusive waiter gave up between the try's read and its write,
the shared request behind it was granted too. The try now also requires that the next record is still there (`TestATryToUpgradeNoticesAWaiterThatLeaves`).

A deadlock between an advisory lock and a row lock was not detected at first. [Journal 1051](1051-deadlocks-of-advisory-and-row-locks.md) joins the two waits-for graphs.
