# Use Pebble's columnar blocks with MinLZ compression

Status: current.

## The problem

Reading from the store, and compacting it, took a quarter of the CPU at peak. We had never
chosen a file format: we used Pebble's row blocks with Snappy because they were the default.

## Options

We wrote two shards of the benchmark's table, 1.3 million rows, in each format, and read them
on one thread. The figures are CPU time, one run each, on a busy machine. Row blocks were run
first and last, which shows the noise. *Cold* is with a block cache of 8 MB and the files in the page cache.

| Blocks | Bytes a row | Write, ns | Cold scan, ns | Cold get, µs | Warm get, µs |
|---|---|---|---|---|---|
| Rows, Snappy, 8 KB | 135 | 686, 631 | 380, 429 | 13.8, 16.8 | 5.1, 6.8 |
| Rows, none | 162 | 364 | 291 | 11.2 | 6.2 |
| Columns, Snappy | 155 | 651 | 213 | 8.5 | 3.9 |
| **Columns, MinLZ** | 155 | 705 | 206 | 9.1 | 3.8 |
| Columns, none | 156 | 493 | 219 | 9.2 | 3.6 |
| Columns, none, 4 KB | 157 | 806 | 249 | 7.8 | 5.5 |
| Columns, none, 16 KB | 155 | 372 | 186 | 12.1 | 4.8 |

Part of the gain is an accident of this data. Its text hardly compresses, and a columnar block
of it falls short of the 12% that Pebble asks for, so it is stored plain and read without
decoding. The files are 15% larger for it. The two rows without compression compare the layouts alone.

We kept compression, though it costs 200 ns a row to try. Other tables will compress, and so do indexes:
an entry of the seller index takes 7 bytes with MinLZ, 9 with Snappy and 16 with neither. Leaving only the
upper levels plain would not do, since files of rising keys move down the levels without being rewritten.

The key schema is Pebble's default, a prefix and a suffix. We did not try one of our own.

## What was not worth doing

- **A better abbreviated key.** Pebble uses it only in indexed batches, and we have none.
- **A cheaper comparer.** It is 2% of the profile, but we take that for the first touch of each
  key in the memtable, which any comparer would pay. Plain `bytes.Compare` would be wrong for scan bounds.
- **Blocks of their own for old versions**, which come with the new format, are switched off.
  A version lives for a minute, and a value that is fetched late is one more read that can fail.
