# Load one shard's rows in each COPY, and build the indexes afterwards

Status: current.

## The problem

Four hundred machines must load 300 million rows, with two indexes, in about 150 s. That is 750,000 rows and 300 core-seconds each. A COPY of
consecutive keys commits on all 800 shards. Between small machines we take one shard's part of a commit to cost about 1.2 ms: a prepare, two
appends and an outcome.

## Options

The first two columns are counted, for one machine of the 400. The last is measured, one run each: 50 nodes and 50 loaders on 18 cores,
800 shards, 10 million rows. The first row had all the fixes of [147](147-stagger-recovery-of-wide-commits.md), the second all but two, and the third none.

| | Parts | Core-seconds for them | Here |
|---|--:|--:|---|
| 5,000 rows a COPY, indexes first | 120,000 | 144 | 51 s, 88 µs of CPU a row |
| 50,000 rows, one connection each, indexes first | 12,000 | 14 | 34 s, 59 µs |
| **One shard's rows to a COPY, indexes afterwards** | 800 | 1 | 14 s and 5 s for the indexes, 21 and 8 µs |
| Each machine loads the shards that it leads | 2 | | Not built: every loader would need the shard of all 300 million keys. |

We took the third. It commits in one round, and a shard without a leader holds up only its own batch. It needs the indexes to come
afterwards, since their entries go to other shards.

A client learns the grouping from `ledgerline.shard_of(table, key)`, which anybody may call. It asks only about its own rows.
Against PostgreSQL, or with `--index-first`, a batch is consecutive keys as before.

## The loaders may start in any order

The loader processes coordinate through a table. Loader 0 creates it, with a row for each loader that names the load. The others wait for their
row, and mark it when they are done. A batch is a function of the flags, and one transaction. So after any failure it is just sent again: a
duplicate key means that an earlier try committed, and the loader counts the rows to be sure. For the same reason a loader that was killed may be
started again.

## Measured

| One run each | Rows are in | And indexed | Server CPU for the rows |
|---|--:|--:|--:|
| 9 nodes on 18 cores, each with the rows and batches of one of the 400 | 6.0 s | 8.1 s | 9.4 s a node |
| 150 nodes on 18 cores, 800 shards, 4.5 million rows | 14.5 s | 19.9 s | 198 s in all |

In the second, nodes had an eighth of a core. Some lost the cluster's time for a moment, leaders changed 376 times, and batches were sent again.
It ended all the same. The counters are in [`bench/results/load.txt`](../bench/results/load.txt).

## Left

- On few shards grouping gains nothing: 535,000 rows a second against 523,000 ([148](148-wait-for-a-slow-network.md)).
- A COPY in a transaction block, and `ON CONFLICT`, lock their keys one shard after another. On 800 shards that is 800 round trips. Not measured.
- A plain COPY could group its own rows when `ledgerline.copy_batch_rows` is set. It would then no longer commit the first so many rows.
