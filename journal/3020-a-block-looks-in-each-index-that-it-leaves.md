# A rival's trace went with its index

Status: current.
Subject: Transactions, isolation and locks (bug).

**How it showed.** Independent checks found it, and [2701](2701-a-commit-confirms-its-free-keys.md) and [2703](2703-a-unique-value-stays-locked-across-a-reindex.md) left it open. A block inserts a key, and a rewrite or a new index leaves its lock behind.
A rival takes the key there and gives it up. Both committed if that index was then replaced in turn, if the block truncated the table, or if the retention passed.
A reading of the code found two more: a failover in place of the first change, and the successor of an index that was itself newer than the block's first write.

**The cause.** A rival's only trace is in the index where it had the key. A commit looked only in the indexes that it wrote to, and took a collected tombstone for none.

**The fix** is one rule. In every index where another could take a block's key, the block has held the lock or finds no trace. If it cannot tell, it gets 40001.
A node sees each version of the schema, and so notes each retired index for its open blocks. A block looks there at its next statement or its commit, and before its rows follow a rewrite.
An index change must not make it unable to tell. So a block holds garbage collection back from when an index is being built that could replace one of its unique indexes without its locks.

**A mistake of ours.** The first try found no rival after a `REINDEX`. The job that dropped the old index had overwritten its `ReadableAt`, from which traces count. It now leaves that alone.

**Weighed by argument.** To fail every block that has lived through two changes breaks P4b. So does a test of whether anything was deleted in the retired index, on any busy table.
If every writing block held garbage collection back, one idle client would slow every queue. The history in etcd may also have the retired indexes, but loses them with the retention, without a sign.

**Tests.** `TestABlockFindsARivalInAnIndexThatIsGone`, where a bystander must commit each time, and the three after it.

**The cost.** A block registers with its node at its first write. After a second change it makes two reads for each key. An idle block keeps the whole cluster's old versions once such an index is built on its table.
It can get 40001 without a rival if its node had no lease throughout the replacement of an index. So it can if an index is replaced more than the retention after a rewrite, or after a failover in a block that is older than the retention.
