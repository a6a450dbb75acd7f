# Waiters share one copy of a lock's queue, and clients get a ration of etcd

Status: current.
Subject: Transactions, isolation and locks.

Every migration tool takes an advisory lock, and all of an application's instances may wait for it. Each waiter read and parsed the whole queue from etcd twice a second,
and listed every lock with all its blockers once. With 900 waiters other clients' reads took 200 to 340 ms, against 0.6 beside 900 waiters for a row.
With 1,500, nodes lost their schema leases.

We found five costs that grew with the square of the crowd, and not one:

| Cost | Now |
|---|---|
| Each waiter's poll, and its own watch | One mirror of the queue on each node, with one watch. It wakes only a waiter that is granted. One goroutine looks for dead holders and a stalled watch, one call at a time. |
| The request's write returned the whole queue | It returns at most 16 records, so an uncontended lock is still one call. |
| Each waiter listed all locks, to look for a deadlock | A session that holds nothing cannot be the latest in a cycle, and does not look. The others share a listing. |
| The waits-for graph had an edge to every earlier waiter | The search takes the edges only as far as the nearest exclusive one, which reaches the rest. `pg_blocking_pids` still shows all. |
| Sessions that came together each wrote a lease, and each lease began with a sweep of all records | One makes the node's lease. |

Beside 900 waiters a read now takes 1.7 ms, against 2.3 beside 900 waiters for a row (one run, three nodes on a very busy machine).
`TestACrowdTakesALockInTurnAndReadsLittle` counts the keys that the nodes read.

| Option | Why not |
|---|---|
| Keep the locks in the shards' lock tables | It would be far faster, but a failover loses those, and an advisory lock must outlast one ([460](460-keep-advisory-locks-in-etcd.md)). A hand-over still costs a write to etcd and a watch's event. |
| One watch on all advisory locks | One waiter on each node would send every lock's traffic to every node. |

## The same mistake elsewhere

- **Table locks** already shared their mirror and their search for deadlocks. But each strong request that waited for a writer read all leases from etcd ten times a second. They now share that reading.
- **NOTIFY** has one writer on each node, with a limit on its rate. **Sequences** reserve blocks, one call at a time for each sequence.

Those are cases, so there is also a rule. etcd serves calls in order of arrival, and a lease's renewal waited behind as many calls as there were sessions.
Now a node has at most 32 calls under way for its SQL clients, whatever they are for (`etcdclient/ration.go`), and the rest wait at the node. The node's own calls pass them.
That bounds the number of calls and not their size: a query of `pg_locks` still reads every record.
