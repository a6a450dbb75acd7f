# A build remembers a predicate's verdict on each value of its column

Status: current. It follows [4790](4790-where-a-builds-cpu-goes.md).
Subject: Backfill: scanning, sorting and SST ingestion.

## The problem

Of the large builds, a partial index was the worst beside PostgreSQL: 0.62 of its time with no traffic, where a plain one took 0.29. Both scan every row, and a third of our workers' time went to decoding a column and interpreting `status = 'paid'`.

## The options

| | |
|---|---|
| Compare the column's key with that of the constant | Not built. It would serve ranges too, but is a second implementation of comparisons, with their types and collations. |
| Evaluate expressions a column at a time | Not built: likewise, for every operator. |
| **Remember the verdict on the column's stored bytes** | Chosen. A predicate is immutable, so that is right for any type and any function. |

It applies to a predicate that reads one column, and to values of up to 16 bytes. Where it keeps missing, it rests for 8,192 rows.

## The gain

On a busy shared machine. The first two rows are `Batch.Derive` by itself, in the cache, as the best of 200 in each of three turns. The others are samples of two builds on 4 million orders, as a multiple of the time that reading the blocks took.

| | Before | After |
|---|--:|--:|
| An integer with six values, ns a row | 36.7-38.3 | **16.3-16.6** |
| An integer whose values all differ | 37.0-37.6 | 39.6-40.9 |
| `status = 'paid'` | 1.50 | **0.58** |
| `promo IS NOT NULL` | 1.43 | 1.12 |
| `total_cents > 99000` | 1.44 | 1.70 |

For the status that is a fifth of the workers' whole time. A predicate on a column with many values pays 3 ns a row, or by the noisier samples up to 6% of the build.

## Next

A change in the side log costs 17 µs of the node, which is 8% of a build, and most updates leave the indexed columns alone. If the change log said which columns a write had changed, those would need no seek.
