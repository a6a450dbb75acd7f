# A split keeps every row lock, and a statement's order of locking

Status: current.

Both were known from reading ([journal 420](420-split-by-copying-into-new-shards.md)), and each now has a test.

**Too many locks.** A parent gave its children what a leader gives its successor: at most 8 MB, without the largest holders. Those then got 40001 at their commits.
The parent is now not sealed while it has more, and the job says what it waits for. Once it is sealed, all its locks are handed on, also those that requests under way have added.
`TestAParentIsNotSealedWithMoreLocksThanItCanHandOn` shows it. The cost is that a transaction with some hundred thousand locks on one shard delays that shard's split, and so its garbage collection, until it ends.

**The order.** A request for locks that met a split sorted its keys again, by the new shards. So `ORDER BY id FOR UPDATE` locked later rows while it waited for an earlier one, and could deadlock
with a transaction that keeps to the same order. A request now sorts once, and only reroutes its keys afterwards (`TestAnOrderedStatementLocksInItsOrderThroughASplit`).
That one request may then take a round trip for each key.

**Still open.** Without `ORDER BY`, a statement locks shard by shard, and one that begins after a split has other shards than one that began before (`TestKnownBugUnorderedStatementsDeadlockAcrossASplit`).
PostgreSQL promises no order there either. Two orders would be the same under every split, and we took neither. That of the founding shards needs a round trip for each row once they have been split.
That of the hashes differs from the order in which a scan finds its batches, so large statements would deadlock on one shard, where now they do not.
