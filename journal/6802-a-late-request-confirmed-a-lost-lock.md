# A late copy of a request confirmed a lost lock

Status: current.
Subject: Transactions, isolation and locks (bug).

**Found by** a reading of the code, and reproduced on three nodes in one process. A transaction locks a row. Its locks are broken, and another transaction has the row's lock and ends.
A copy of the first request, from a connection that had broken, then arrives. The transaction committed as if it had held the lock all along (S11).

**Cause.** A leader asked only whether the transaction had confirmed locks. A first request relies on none, so its copy took the lock anew and confirmed it, in a reply that nobody read.

**Fix.** A transaction's locks on a leader have a random *stamp*, which goes when they are lost and is kept by a transfer. The gateway learns it with each grant, and sends it whenever it relies on the locks.
A request also starts again if the stamp changes while it waits. It takes effect with format 8, and adds five bytes to the messages of a transaction that relies on locks.

A number that the gateway gives to the request would not do, since the copy has the same. To drop the calls of a replaced connection would miss a copy that went to a node which leads again later.

The test is `TestALateCopyOfALockRequestHidesNoLoss`.
