# Spread an index's most frequent values over several shards

Status: current.

## The problem

We found it by arithmetic, before any large run. One buyer has 1% of the orders. On 12 shards that is nothing.
On 800 it is eight times a shard's even share: with 300 million rows, one shard of the buyer index gets 3.4 million entries where the
others get 370,000. A build ends when its slowest shard does. That shard also takes about 1,000 more writes a second, beside its own 450.

`CREATE INDEX` had one remedy for skew: keep every entry beside its row. It used that for a value above 5%. So Tallow's buyer was
left on one shard, and a buyer of 6% would have made every other buyer's query ask 800 shards.

NULL buyers were already kept beside their rows. Sellers have 200 orders each.

## Options

| | A small buyer's query asks | The large one's | The fullest shard has |
|---|---|---|---|
| As it was | 1 shard | 1 | 9 shares |
| Entries beside their rows | 800 | 4 with a LIMIT, else 800 | 1 |
| Every value on 8 shards | 8 | 4 or 8 | 2 |
| Only heavy (very frequent) values divided | 1 | 4 or 32 | 1.25 |

We chose the last. The index's definition lists up to 64 heavy values by their hashes, each with a number of parts to divide its entries
into: four for each even share that the value holds. An entry's part is a hash of its key. In a unique index it is a hash of the value
alone, so that equal values still meet.

All of it is in `codec.Index.Hash`, and in the function that turns a range into shards. The write path, the build,
`check_index` and `EXPLAIN` go through those two, and did not change. An unordered scan with a LIMIT already asked four shards first.

Successive parts are placed the golden ratio of the hash space apart. Even steps looked simpler. But 32 parts would be 25 shards apart,
and with leaders assigned round-robin to 400 nodes, each two would share a leader.

Entries are now kept beside their rows only if common values make up most of the index, as in a status column.

## Trusting a sample

A wrong list of heavy values costs time, and never makes an answer wrong. The sample is of eight shards, and three things could mislead it:

- **Too few rows.** It now grows with the number of shards, to 26,000 rows at 800. A value must be seen 16 times.
- **A column that rises with the key.** Every shard was read at the same places, and so met the same few dates. Each now has places of its own.
- **A table that is routed by the same column.** One tenant fills its shard's sample, and seems to fill the hundred shards that this
  sample stands for. A value must be in most of the samples.

## Measured

One node, 800 shards, 8 million orders. The large buyer was put on 36 shards, in each of three builds, and another buyer on one.
Twenty sellers were on twenty shards. The sample took 10 to 30 ms. `check_index` found nothing wrong.

That run cannot show the gain: one machine does all the work wherever the entries go. The shares above are arithmetic.

## What it does not do

The list is made once. An index that is created on an empty table has none, and a buyer who grows later stays on one shard until the index is built again.
To divide a value in place would take a second backfill, with both routings maintained meanwhile. Building the index again does the same work.

A buyer who is often read, and not large, is a [hot row](132-back-off-in-long-lock-queues.md).
