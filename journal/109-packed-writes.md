# Keep a commit's writes packed in one byte string from gateway to store

Status: current, except that a batched COPY no longer reads one batch while the one before commits. That overlap closed no fault,
and the Tallow run does not use batched COPY, so it was removed. A batched COPY of 400,000 rows took 0.98 to 1.27 s with it and
1.19 to 1.87 s without ([measured](../bench/results/109-batched-copy-overlap.txt), three runs each on a busy machine).
The one search for a long request for locks is removed too. It closed no fault, the main job never uses it, and the last two rows of the first table show no steady gain.

## The problem

Encoding and decoding writes was 16% of a COPY's CPU. Much of that was page faults: every replica made a `Write` of 80 bytes for
each key, in memory that it had never touched, and encoded them all again to store the prepare. All figures here are measured, one run each, on a busy machine.

## What changed

- A gateway packs a shard's writes into one byte string. It stays so in the message, the log and the prepare, which is stored as its
  log entry. A write intent holds 12 bytes for a key, and no pointer. Page faults fell from 11% of the samples to 5.5%.
- The gateway sorts small references to the writes instead of the writes, and sorts each shard's in parallel.
- A leader first asks whether an index has anything between an attempt's first key and its last. For rising keys that
  replaces a read for each. A long request for locks does the same.
- The write buffer grows in chunks, and needs no map for keys that rise.
- With `ledgerline.copy_batch_rows`, a batch is read while the one before commits. Commits still go one at a time, so what
  is committed is always the first so many rows. An error in a commit is reported once the next batch has been read.

The format of log entries changed. We guessed that a directory which was stopped cleanly would still open. It did not.

## One connection

Text rows, two secondary indexes, three nodes on 8 cores. We have no figures from before these changes.

| | Rows a second |
|---|---|
| COPYs of 200,000 rows | 217,000 and 227,000 |
| Batches of 10,000 | 299,000 and 306,000 |
| Batches of 50,000 | 278,000 and 325,000 |
| In a transaction block, reading each key that it locks | 111,000 and 60,000 |
| In a transaction block, with one search for many locks | 112,000 and 128,000 |

In the two runs of the table's last row, plain COPYs made only 167,000 and 152,000, and batches 231,000 to 301,000. We do not know why.
A COPY in a block still locks every key, one shard after another.

## A transaction's size

A write is charged four times its bytes, and now 160 where it was 480. A 512MB node takes 89,000 rows of 150 bytes, not 62,000.
With `bench/stress -mix copies -connections 12`:

| `--memory` | Each COPY | Highest resident |
|---|---|---|
| 256MB | 39,000 rows | 223 MB |
| 256MB | 110,000 rows of a few bytes | 207 MB |
| 256MB | 70 rows of 100 KB | 236 MB |
| 512MB | 88,000 rows | 448 MB |

That table has one secondary index. Entries are still not charged, so many indexes would cost more. Packing copies the rows
once more: before [108](108-bulk-ingest-large-commits.md) removed the large batches, the table's third row reached 275 MB.
