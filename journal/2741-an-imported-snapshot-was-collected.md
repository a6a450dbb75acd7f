# An imported snapshot was collected while it was open

Status: current.
Subject: Transactions, isolation and locks (bug).

**How it showed.** An independent check imported a snapshot that was older than the retention, and then ended its exporter. The importer got 72000.

**The cause.** The GC coordinator learned of open snapshots from the leases. An import is in its node's lease only from the next renewal, and the exporter's may come first.

**The fix.** The coordinator proposes each safe point to the live nodes, which answer with their oldest snapshots. An import below a proposal that its node has answered waits for the outcome, so `SET TRANSACTION SNAPSHOT` either fails or holds.
The retained snapshots are read before and after, since a snapshot can pass either way. If a node is silent, or the cluster is being upgraded, the safe point is that of a lease period ago.

**What we rejected.** To renew the lease in `SET` would hold each snapshot until the next renewal, so a client that polls one would keep it for ever. A key in etcd for each import costs two writes, which fail when etcd is full.

**The test.** `TestAnImportedSnapshotOutlastsItsKeeper`.

**The cost.** In each round of the coordinator, 5 s by default, one call to each node and four more reads of etcd. The method is new in format 6. An import of a snapshot that is kept costs nothing more.
