# A request for an advisory lock takes a bounded number of calls

Status: current.
Subject: Transactions, isolation and locks.

**The problem.** Three loops went round again whenever a value had changed that others keep changing. A crowd then kept itself going: see [6002](6002-a-crowd-wedged-a-nodes-advisory-locks.md), [6003](6003-shared-tries-failed-each-other.md) and [6004](6004-a-dead-nodes-lock-outlasted-its-lease.md).

**Writes.** Each requires the revision of the lease's key, so that a late one is void.

| Option | Verdict |
|---|---|
| Compare a second key, which changes only after an unknown outcome | The first guess. But a crowd's calls time out in the queue, each timeout is an unknown outcome, and each of those outdates the whole queue again. Older nodes would not delete the key either. |
| Compare only the record's own revision, as table locks do | A late creation finds "absent" again after the unlock, and takes the lock for nobody. |
| Put many records in one transaction | Faster, but two records of one lock would tie in the queue. It bounds nothing. |
| **Read the revision only once the call has its turn, and keep the turn until it is through** | Chosen. A renewal outdates at most the 32 calls under way. One renewal serves all that failed together. |

The locks have 16 turns for requests and 16 for releases, apart from the 32 of the node's other clients. A request can be cancelled until it has its turn. A release cannot, which is why it has a line of its own.

**Tries.** To let one try at a time go for each lock and node would bound the calls, but 600 tries would take 600 round trips, and a try should not wait.
A shared try now joins the queue without a condition. If it is blocked, it leaves only while that blocker is still there, so it never kept anyone out whom the blocker would not have. If the blocker has gone, it looks again.
That argument fails for an exclusive try: behind a sharer, it would fail other sharers. So that still writes only if nothing is new. Anything new in its database ends it, so only namesakes of other databases make it go round, and it can be cancelled.

**Measured,** once each, on a busy machine with three nodes 30 ms apart: 1,900 requests at once are answered in 9 s, where most never were. On one machine 600 shared tries take 0.2 s, where they took minutes.

**The cost.** A shared try that fails makes two writes, where it made none. A node that only takes locks has 16 calls under way, and had 32.
