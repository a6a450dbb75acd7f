# Indexes are not rebuilt after an operator has accepted a loss

Status: replaced by [780](780-distrust-indexes-after-an-accepted-loss.md).

**How it showed.** A build's files reached two replicas of a shard, and both lost their disks before the third had fetched them. With `--trust-disk` the shard went on from the third, and had every row.
The index stayed readable, and had none of its entries there. `check_index` reported them all as missing.

**The cause.** The third replica never logged the end of the build, which is part of what the operator gave up. The catalog is in etcd, and nothing tells it. Without `--trust-disk` the shard stays down.

**What we considered.** A shard could refuse to read an index whose pin it has not seen end. But builds read such indexes too, so each read would have to say whether it is a statement's,
and a replica that was away for the whole build has no pin at all. Nor is a build special: any lost commit can leave a row on one shard without its entry on another.
The full remedy is to make every index unreadable and rebuild it once a loss has been accepted. We have not built either.

**The test.** `TestKnownBugAnIndexThatHasLostItsEntriesIsStillRead`, which is expected to fail. OPERATIONS.md tells the operator to check and rebuild.
