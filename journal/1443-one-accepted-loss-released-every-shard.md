# The accepted loss of one shard's build released every shard

Status: current. It corrects [1440](1440-a-receipt-for-each-build.md).

**How it showed.** In an independent check, all four shards of four nodes lost a table's rewrite, and one node was restarted with `--trust-disk`.
The shard that had no replica there went on as well, without its rows, although its good disks might still have been found.

**The cause.** The announcement of a loss deleted the receipts of all shards, since no index is trusted afterwards. But a rewritten table is, and `REINDEX` cannot bring its rows back.

**The fix.** After the announcement, a replica that gives up writes and lacks its shard's last build deletes that one receipt, before it goes on.

**The test.** `TestTheAcceptedLossOfOneShardsBuildLeavesAnotherWaiting`.

**The cost.** Each such shard needs `--trust-disk` on one of its own voters, as its log says.
