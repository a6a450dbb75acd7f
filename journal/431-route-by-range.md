# Route by range with a pure function of the key, and keep one record of the buckets in use

Status: current.

## The problem

Rows are spread by hash, so "the latest ten" and a keyset page ask every shard ([38](038-merge-scans-over-hashed-shards.md)). On 800 shards a page of 1,000 rows took 1,360 requests in 20 round trips.
We want such a scan to ask 16 shards at most, while a rising key still spreads its writes and no shard grows beyond twice the mean.

## Where entries go

| Option | Why not |
|---|---|
| Key ranges that split and move, as in Spanner | A rising key is written to one shard. And an entry's shard would no longer follow from its key, on which builds, unique checks and shard splits all rest. |
| Keep the index on a fixed 16 shards | On 800, those have 50 times the mean. |
| Bounds in the catalog, to which a job adds one ahead of the data | It would follow a changing rate. But each bound is a schema version, and a write beyond the last bound races with the next. |
| `hash(value / width, hash(key) % k)` | Two buckets already need 2k shards, so k or the page must be small. Random buckets also fill shards unevenly. |
| **Slot = bucket + hash(key) % 8, and slots step round the hashes by the golden ratio** | Chosen. |

None of the others was built. With overlapping buckets, n in a row lie on n + 7 shards, so 15 shards hold eight buckets, or 32,768 rows. The golden ratio fills any number of shards evenly, so the function need not know that number.
It is also how the parts of a heavy value were placed already. So a bucket is a heavy value with eight parts, and a bucket that is itself too large just has more.

## Where entries end

A function of the key cannot say what the greatest key is. A hint does not help, because to prove that nothing lies beyond it takes every shard. So writers must say so.

- *The least and the greatest bucket.* One row dated 9999 would spoil that for good.
- *A key for each bucket.* With sparse keys, each insert would take a second commit, and the list would be as long as the table.
- ***One record of at most 64 runs.*** Chosen. It only grows, so a gateway's copy stays true, and a write to a known bucket costs a binary search.

The record is written in a transaction of its own, just before the one that needs it. As part of that one, it would make all transactions that open a bucket conflict. A writer covers three buckets ahead, and the first that comes within one of the end
extends it while the others go on. If buckets are far too narrow, the margin doubles: 100 inserts ten buckets apart wrote the record 9 times (measured). Scans then ask every shard, as they would with a hash.

A build does not go through the writers. Rather than teach the backfill and the catch-up about the record, the job asks the finished index for its first and last entries, and for a few gaps. `check_index` looks for entries outside the record.

## Counts (measured)

`bench/ordered.sh`, with the default widths; [raw results](../bench/results/ordered-scans.txt). Each cell is shards asked / requests / round trips. The tables had 2 million rows on 8 shards, and 8 million on 800.

| | 8, by hash | 8, by range | 800, by hash | 800, by range |
|---|--:|--:|--:|--:|
| The latest ten, by primary key | 8 / 8 / 1 | 8 / 8 / 1 | 800 / 800 / 1 | 16 / 15 / 2 |
| The latest ten, by an index on time | 8 / 8 / 2 | 8 / 8 / 2 | 800 / 800 / 2 | 16 / 15 / 3 |
| A page of 1,000, by primary key | 8 / 16 / 2 | 8 / 14 / 3 | 800 / 1,360 / 20 | 15 / 23 / 2 |
| A page of 100, by time | 8 / 8 / 3 | 8 / 8 / 3 | 800 / 860 / 8 | 15 / 15 / 3 |
| One value of time | 1 / 1 / 1 | 8 / 8 / 1 | 1 / 1 / 1 | 8 / 8 / 1 |
| The largest shard, over the mean | 1.00 | 1.02 | 1.04 | 1.65 |

The shards asked by range were the same at 0.4, 2 and 8 million rows, with the width that was chosen at 0.4. **The bound on size does not hold for a small table:** the largest shard had 8.5 times the mean at 0.4 million rows, and 3.3 times at 2 million.
That is two slots, about 8,000 rows. Narrower buckets would balance sooner, but would leave less than a page of 1,000 in the first window, and write the record more often. Nothing was timed.

## Under faults (measured)

`ledgerline torture --ranged` passed seed 1, and seed 2 with `--splits --more-sql`. The simulation passed 19 seeds that route by range, 12 of them with splits.
With the writes of the record switched off (`WITHOUT=table.skip-occupancy test/simulation/run.sh 26`), it fails.

## Why it is not the default

At the design rate, the newest orders take more reads and writes than eight shards can serve, and no sample says how busy a table will be. So `EXPLAIN`, `estimate` and `CREATE INDEX` only suggest it.

## What was wrong at first

- A SERIALIZABLE scan read the record as part of its transaction. The model test showed that it then failed its validation on its own write of the record. Now the record is read apart, and the spans that it says are empty are validated on all shards.
- The width came from the build's sample, which reads at evenly spaced keys and so favours small integers. The index got 3,600 s where 410 was right. The width now comes from the planner's sample, and gave 420.
- Slots were offset by the index's ID. But `ALTER TABLE` gives a rewritten table a new primary index and keeps the entries that live with their rows, so a primary index is offset by its table's ID.
  That also showed that a new primary key with the same columns and another routing did not rebuild those entries. It does now.
