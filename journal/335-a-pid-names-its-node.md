# Put the node in a session's PID, and the session in a transaction's ID

Status: current.

`pg_locks` must say which session holds a lock. The lock is at a shard's leader, which knows only the transaction's ID, and the session is on some gateway.

Each gateway could keep a table from IDs to sessions, and the view could join all of those with the leaders' lists. That is a map write for every commit attempt, and the two halves would be read at different moments.
Sending the session along with each request would change four messages. Instead the session's number goes into the high bits of the ID's sequence number, which was opaque already, and the ID has always named its gateway.
No format changes, and it costs two or three bytes in an encoded ID. The low bits would not do, because three places spread work by them.

A PID is the node's ID times 100,000, plus that number. So `pg_cancel_backend` calls one node, and a cancel request that a load balancer has given to the wrong node is passed on. That was a known bug.
It fits PostgreSQL's 32 bits up to node 21,473.
