# Write and scan SST blocks with our own column code

Status: current.

## The problem

Under traffic a build gets about one core, so its time is its CPU cost. After [103](103-sort-in-small-runs.md) a row cost
about 1,000 ns in a cluster, and 540 in the one-core benchmark.

We profiled three nodes with `perf`, kernel included: 8 million orders, no traffic. No single cost explained the gap.

| | % |
|---|---|
| The kernel: reading files 6, and then writing them, sockets and page faults | 16 |
| Pebble's writer, and the goroutine that it wakes for each block | 19 |
| Pebble's iterator and our merge, without loading the blocks | 14 |
| Deriving, hashing and partitioning entries | 20 |
| Sorting and merging | 16 |

We had suspected the forced flushes. In this idle cluster they hardly showed; in a smaller build they were 2%, and compactions 1%. The rest of the gap
is the same code running slower on eight busy cores than on one. We found one cause of that. Two thirds of the samples in the
verification's visitor were on a load of `worker.shard`. Workers were 48 bytes, made together, and each
writes a counter for every entry. We take that to be a shared cache line. They are now padded, and that function fell from 1.2% to 0.3%.

## Options

| | |
|---|---|
| A key schema of our own | It would leave the sizing after every key, and the goroutine. By the profile it could save 4%. |
| Pebble's block encoder, under our own writer | About 9% by the profile, and we would have to know the file's layout all the same. |
| **Encode and decode the columns ourselves** | Chosen: package `sst`. |

Only the last was built. A build's keys are sorted, distinct, and all have one timestamp. So the writer only copies keys until a block is full.
Then a range's common prefix is that of its first and last key, and five of the seven columns are constant. The scanner reads those columns in place. A bitmap
in the block says that a key has one version, and the SST scan passes such keys without remembering them.

A spill of the sorter used to read each record for its length, and wait for each cache miss. Its items now hold the length.

The verification is unchanged. It still reads what is stored, live writes included.

## What it costs

Our code now depends on the layout of one table format. A newer one would need work here, and an SST scan refuses it with an error.
Compression, checksums, index blocks and the decoding of columns are still Pebble's.

Three tests guard this. Pebble reads what the writer wrote. The scanner reads what Pebble wrote. The SST scan's model test ingests, compacts and excises
the writer's files. We broke the code in eight ways, and they caught all. The writer checks the order of its keys, since the
verification's sum would not notice a wrong one.

## Measured

CPU-seconds of three idle nodes on 8 cores, every run. The machine's other cores were busy.

| | Rows | Before | After |
|---|---|---|---|
| `(buyer_id)` | 8M | 7.8, 8.4, 7.0, 8.0 | 6.1, 6.5, 5.2, 4.8 |
| `(buyer_id, order_id)`, unique | 8M | 9.8, 8.5 | 7.3, 6.4 |
| A bigint, on a table keyed by uuid | 2.4M | 4.0, 2.8 | 2.1, 2.2 |
| A uuid, on that table | 2.4M | 3.6, 3.2 | 2.6, 2.4 |
| Text of 41 bytes, on that table | 2.4M | 4.9, 4.3 | 3.5, 3.1 |
| A bigint, on rows of 1 KB | 0.6M | 1.5, 1.1 | 1.9, 0.9 |

A plain row costs 600 to 800 ns. We aimed at 600, and reach it only once the heap is warm. A uuid is at
0.9 to 1.0 million rows for each CPU-second, and text at 0.7 to 0.8. Wide rows show no gain that we can tell from the noise.
An earlier run of the small shapes, before the change to the sorter, was about a quarter slower. Most of that must be noise.

## What is left

An idle node's first builds fault in fresh heap: 14% in one profile. A node under traffic should have touched that memory already; we did not measure it.
For uuids the kernel is 30%. Their entries do not compress, and each is sent to two replicas and written three times.
