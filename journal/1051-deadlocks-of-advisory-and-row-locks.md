# Deadlocks that have both advisory locks and row locks are found

Status: current.

A session with an advisory lock waited for a row, whose holder waited for that advisory lock. Neither ever got 40P01: etcd has one half of the waits-for graph, and the shards have the other.

Going on from a wait for a row, such a cycle comes to a session that holds a row and waits for an advisory lock. So only such a session looks ([`advisory/deadlock.go`](../internal/sql/advisory/deadlock.go)).
It joins the two lists that `pg_locks` shows, and does so twice a second, since it may be a later wait for a row that closes the cycle. The lists are not read at one instant, so it believes only the waits that two in a row have shown.
If several in a cycle could give up, the one that asked last does. No message is new.

The test is `TestADeadlockOfAdvisoryLocksAndRowLocksCostsOneStatement`.

The cost: while a node has a session that has locked rows and has waited for an advisory lock for half a second, it asks every shard for its locks about twice a second.
A shard lists at most 1,024 entries, those with waiters first. A cycle through a later entry is found when the queues there have shortened.
