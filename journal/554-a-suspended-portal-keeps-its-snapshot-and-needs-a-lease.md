# A suspended portal keeps its snapshot, and needs a lease

Status: current.

**How it showed.** Under `READ COMMITTED`, a portal that was read in pieces got 72000 once its transaction had run other statements for longer than `--retention`.
And a node whose lease had ended went on answering fetches from a sorted portal, against P3.

**Causes.** A transaction held garbage collection back only for the statement that had read last. And only reads from the shards checked the lease.

**Fix.** A portal holds its own snapshot from its first suspension to its end. Every Execute of a suspended portal, and every `FETCH`, first needs a lease.

**Test.** `TestACursorKeepsItsSnapshotAndNeedsALease`.

**Cost.** An open cursor holds garbage collection back until it is closed, as in PostgreSQL.
