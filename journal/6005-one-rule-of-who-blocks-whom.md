# One rule says who blocks whom among advisory locks

Status: current.
Subject: Transactions, isolation and locks.

**The problem.** Grants, `pg_locks` and the search for deadlocks each judged a queue in their own way, and disagreed ([6006](6006-an-upgrade-was-taken-for-a-deadlock.md), [6007](6007-the-order-of-a-queue-gave-a-deadlock.md)).

We first meant only to share the function. That cannot work, because the records did not say enough. Take an upgrade A, and a sharer B that came after A's shared lock and before its upgrade.
B holds the lock and A waits, unless an exclusive request stood between them and has since given up: then A holds and B waits. The queue looks the same.

| Option | Verdict |
|---|---|
| Each grant writes a mark | A write for each of a thousand sharers, each on condition that nothing has changed. |
| A second record for the upgrade | Clean, but a node of the last release would take it for another session's. |
| **The upgrade's claim names its place** | Chosen. An old node reads any unknown claim as one that keeps all later records out, which is safe. |

**The rule.** A request waits for each conflicting record that holds the lock, and for each conflicting request with an earlier place. A request moves ahead only on condition of a record which proves that all whom it passes are waiting:
for an upgrade, the first exclusive waiter; for a shared request, another sharer.

A shared request passes only to break a cycle, and only once the cluster has format 8. An exclusive one never needs to, since it conflicts with all whom the waiters wait for. So the search of table locks, which has ranks and lets any request jump, was more than we needed.
`TestRandomQueuesGrantAsALockTableWould` makes those moves from stale readings, and checks that grants never conflict and are never taken back.

**The cost.** An upgrade behind a waiter takes two writes. A shared waiter that has other locks reads the cluster's waits once a second.
**What is left.** A cycle that also has a wait for a table is still broken at that wait. A lock from before format 7 names no database, and so its upgrade does not pass a waiter that names one.
