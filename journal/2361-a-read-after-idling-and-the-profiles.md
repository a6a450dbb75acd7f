# A read after idling pays for a lease; the profiles of short statements are flat

Status: current. It adds to [2101](2101-where-a-large-query-spent-its-time.md) and [2102](2102-short-scans-and-probes.md).
Subject: The CPU cost of a request.

## The read by key after a load

In an independent check it went from 1.4 to 3.5 times PostgreSQL's time. We guessed at a cold row cache, compactions or sampling.
But the check loads PostgreSQL after us, and a read lease that is unused for 5 s lapses. The next read of that shard waits for a round of replication.
The check takes the median of 15 keys, and on 12 shards about nine of those are the first on theirs.

| Median of 15 reads, ms, in three trials ([raw results](../bench/results/reads-after-idling.txt)) | `abb3be0c` | `32c6bd69` |
|---|--:|--:|
| After 3 idle seconds | 0.53, 0.46, 0.34 | 0.51, 0.59, 0.75 |
| After 7 | 0.83, 0.89, 0.29 | 0.92, 1.10, 0.62 |
| After 7, and a scan of an empty table | 0.52, 0.56, 0.29 | 0.37, 0.48, 0.49 |

So the effect needs no load, and the last release has it too. One trial in three escaped it. Idle shards renew whenever the GC limits move, every 5 s, which would explain that and the earlier 1.4, but we did not show it.
The machine was busy, and the check itself was not repeated with its shards woken, so a second cause is not ruled out.

**We left it.** A node could wake all its leases at the first request for one. That would cost one wait for each node, and not for each shard, but a node with hundreds of shards would then renew them all for a single busy row.

## The profiles

Three nodes on four cores, 16 clients of one node, at `abb3be0c`. Shares are of the nodes' CPU, overlap, and come from one profile each, which was not kept.

| | `oltp_read_write` | `pgbench -S` |
|---|--:|--:|
| System calls | 24% | 34% |
| Go's scheduler | 7% | 12% |
| Allocation | 11% | 5% |
| Parsing, and finding the plan | | 7% |
| Shards' answers from the row cache, to ranges; to other nodes' keys | 10% | 4% |
| The Raft log's writer | 10% | |
| Grouping and sorting at the gateway | about 7% | |

**A wrong guess:** that the simple protocol pays for parsing and planning each statement. Look-alikes share a plan, and prepared statements are no faster. Only a read at the gateway's own replica would close that gap.

The next steps for sysbench were not built. By the profile, each is worth about 1 to 3%:

- `pageWriter.add` allocates for 32 entries, although a scan that lists its keys has about 8 on each shard.
- `aggregateHere` groups a short range twice, in a `pushdown.Grouper` and again in the executor, which could take the rows themselves.
- A sorter allocates for each record, and a span's keys are searched once for each shard.
- A lock that is free could be granted on the connection's reader, as a cached read is answered.

Of a cascading `DELETE`, 14% is the shards' searches for children, 10% their check in the store of the writes, and 7% deriving them. Of `NOT EXISTS`, the largest part is still `rowIndex.seek`, with 8%.
