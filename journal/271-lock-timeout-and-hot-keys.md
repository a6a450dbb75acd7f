# Time a lock wait at the shard's leader, and count waits for the 32 hottest keys

Status: current.

## `lock_timeout`

The setting existed, as a deadline on each executor step that might lock. That had three faults, found by reading. It counted the step's reading and its round trips, so a short timeout failed statements that waited for nobody.
It missed the wait at the commit, where an autocommit INSERT meets a lock. And any value turned pushed-down updates off, although applications often set one for all their sessions.

Now the request for a lock carries what is left of the timeout, and the statement fails with 55P03 only if the leader has named a holder. Each lock is timed by itself, as in PostgreSQL.
A pushed-down update waits up to 200 ms before it comes back as a transaction, which the timeout does not count. So it is used only if the timeout is a second or more. Giving it a timeout of its own would have needed a second count of the time spent.

## Hot keys

We count lock waits, and not accesses. A row that is only read often, or only takes pushed-down updates, makes no queue, and counting accesses would cost every request something.
Each leader keeps 32 keys by the Space-Saving algorithm, with counts that decay over 10 s. `ledgerline.hot_keys` asks all leaders. The metric has at most five keys for a node, and only those with a tenth of a waiter on average, which bounds its series.
