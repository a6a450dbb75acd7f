# What SERIALIZABLE transactions had read was not charged

Status: current.
Subject: Overload and memory (bug).

An independent check had 16 blocks read 500 ranges each, with bounds of 1 KB, on 64 shards. A node of 512MB passed 1 GB.

The spans were bounded for each shard of each transaction, but not for the node.

They now share 4% of the memory. A transaction that would take over a quarter of that, or finds under a quarter free, counts from then on as having read the whole of each index.
The last quarter is for those whole indexes. A transaction for which even they do not fit gets 53200 at its next read.
To share one copy of the bounds among the shards would not have been enough: the spans themselves take 1.8 MB a transaction.

Cost: needless 40001s while that memory is short, as there always were beyond 512 spans on a shard.

Test: `TestSerializableReadsStayWithinTheirMemory`.
