# Route a search for a NULL primary key like any other key

Status: current.

**How it showed.** A generator of joins, run beside PostgreSQL, ended a node within seconds: Go's stack overflowed. `SELECT * FROM t WHERE id IS NULL` is enough, if the primary key is routed by range.

**Cause.** An entry with a NULL lives with its row, so its hash is that of its primary key. For the primary index itself, that asked the same question again.

**Fix.** The primary index gives a NULL the hash of its bucket, as a hashed primary index already did.

**Test.** `TestRoutingByRange`.

**Cost.** None.
