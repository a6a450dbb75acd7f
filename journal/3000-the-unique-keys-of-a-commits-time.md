# The feed did not know the unique keys of a commit's time

Status: current.
Subject: The change feed (bug).

**Found by** an independent check. A late consumer got the update that takes a unique value before the one that gives it up, if the index had since been replaced by a like one. So did any consumer if the same transaction dropped the index.

**Two causes.** A drop left no record if a like index stayed, and the reader passed over that one as too young ([2783](2783-order-updates-that-hand-on-a-value.md)).
And the record of a block's DDL has a time before the block's rows, which need the new columns. So those rows were judged without the index.

**Fix.** Each loss of a unique index, even in a `REINDEX`, leaves a record of a kind that only the feed reads. It has the time of the install.
The reader orders by all keys that it knows, one after another: those that surely held, those that the transaction may have dropped, and younger ones. It leaves out a key that would close a circle.

**Options that we left.** An ordinary record for each drop would not help the same transaction. And reads of the past would lose their other indexes after a `REINDEX`.

**A wrong guess.** We first took a smaller id for an older index. The test then failed, for an index made together with its table. Age is now `ReadableAt`.

**Cost.** One record and one wait for the clock when a unique index is rebuilt. A topological sort for each key whose values a transaction's updates change.

Tests: `TestALateConsumerGetsUpdatesInTheOrderOfTheKeysOfTheirTime` and `TestARowIsDisplacedByAKeyThatItsTransactionDrops`.
