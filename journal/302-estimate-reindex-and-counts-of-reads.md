# Size an index by writing a made-up run of it; REINDEX is a build that becomes a drop; each node keeps its own counts of reads

Status: current.

## The size of an index

`ledgerline.estimate` must be within 20% in bytes. The sum of the entries' lengths is no use: on disk, neighbours share the start of their keys, and blocks are compressed.
Compressing the sample itself is not enough either, since its entries lie thousands of entries apart and share less than real neighbours do.

So we estimate, for each length of prefix, how many distinct prefixes a shard will have. That says where a key differs from the one before. We then make up a run of keys that branch in that way,
with the rest of each key from the sample, and write it to memory with the build's own SST writer. The model has no constant to tune, and follows any change of the file format.

Measured on the benchmark's table with 3 million rows and 12 shards, against `ledgerline.indexes.bytes` after the real build:

| Index on | Estimated / real bytes | Seconds: estimated, real |
|---|--:|--:|
| `buyer_id` | 0.99 | 1.1, 1.8 |
| `seller_id, created_at DESC` | 1.01 | 2.0, 1.6 |
| `promo` (three quarters NULL) | 1.02 | 1.0, 1.2 |
| `status` | 1.00 | 1.6, 1.5 |
| `total_cents` | 1.03 | 1.2, 1.4 |
| `created_at` | 1.03 | 1.4, 1.0 |
| `note` (100 bytes of text) | 1.11 | 2.5, 2.6 |
| `buyer_id, created_at` with `INCLUDE (status)` | 0.98 | 1.2, 1.5 |
| `buyer_id WHERE promo IS NOT NULL` | 0.97 | 1.0, 1.0 |

An estimate took about a second. The times are from one run on four shared cores without traffic, so they show only that the model is not far off. It divides the CPU time of earlier measured builds by the
idle cores. **Under traffic it has not been checked** against a real build, apart from fitting its curve to the runs in `docs/PERFORMANCE.md`.

Wrong at first: `note` came out at 0.70, because we took the number of routing values from prefixes of the average length, and many notes begin alike. The others came out at 0.9, because most of the sample lay among the
smallest keys (see [301](301-statistics-are-a-sample-on-each-node.md)). And the time was up to six times too long when other programs kept the cores busy: a build gives way to statements, not to other work.

## REINDEX

A gateway could run CREATE INDEX, a rename and DROP INDEX. But a lost connection would leave two indexes. So it is one job. It builds as usual. When the new index is readable everywhere, one version swaps the names
and the constraint and makes the old index write-only, and the job's record becomes that of a drop. No new state or step was needed, and every two adjacent versions have a readable index in common.
The catalog now records who chose an index's routing, so that REINDEX chooses again only what the system chose.

## Counts of reads

They lived in the shard leader's memory. The options:

- Put them in the Raft log, with the renewals of the read lease. That adds to every renewal and to each shard's stored state, for something that is only advice.
- Have one elected node poll the leaders and keep the sums. It would lose what a leader counted between the last poll and its deposal, and it must tell a reset counter from a small one.
- Let each node keep the sums of its own replicas in one etcd record. The cluster's count is the sum of the records, whoever leads.

We took the third. A node writes its record every half minute if it has changed, and before it answers for `ledgerline.indexes`, so a count that was shown survives a crash.
