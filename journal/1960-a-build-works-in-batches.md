# A build handles a block's entries at a time, and no format changes

Status: current.
Subject: Backfill: scanning, sorting and SST ingestion.

## The problem

Under traffic a build gets one to one and a half cores, so its length is its CPU time. A row cost about 640 ns on all nodes together, and a third of PostgreSQL's time needs 300.
The profile was flat. A row passed through some forty calls, most of which moved or compared ten bytes.

Figures marked *busy* are from a shared Xeon, on which the old code cost 930 ns. They come from `perf` on three idle nodes with 5 million orders, one profile each, and neighbours moved them by a quarter.

## The roofline

An earlier estimate was 185 ns, with 123 for the scan. What no code can avoid is less. Reading 150 bytes from the page cache and summing them takes 45 ns (busy), and the three hashes of an entry 6 to 11 each:
its shard, and the digests on both sides. The index is 11 bytes a row, which are written three times and sent twice. All else is instructions, at about 0.25 ns each on that machine.

## What we changed

Each change is in a stage of its own, so the stage's time is its gain by itself. In ns a row, busy:

| Stage | Change | Before | After |
|---|---|--:|--:|
| Reading the table | Blocks are used where they were read. A block's keys are put together in one loop. Runs of plain versions go to the visitor together. | 160 | 125 |
| Deriving and partitioning | A column goes from its stored bytes into the key. Hashes follow in a second pass. Blocks that do not halve are sent uncompressed. | 210 | 125 |
| Sorting runs | Radix from the least significant digit, on as many differing bits as should tell the keys apart | 98 | 80 |
| Merging | Offset-value codes, a full tree, and batches | 54 | 43 |
| Writing | Batches, and order checked by words | 70 | 40 |
| Verifying | The new scan. It still reads the stored index back. | 70 | 45 |
| Checking files before an ingest, three times | Checksums only, 128 KB to a read. They cover the compressed bytes, so decompressing showed nothing more. | 37 | about 12 |

`codec.Batch` is a second way to derive an entry. It gives up on any row that is not ordinary, and `Deriver` then takes the batch, so errors have one source. Property tests hold the two equal, and `AppendStoredKey` equal to decoding, for every type.

## Measured

A quiet EPYC, three nodes on 8 cores, 10 million rows, 25,000 requests a second, by `bench/build-cost.sh`, in turns. The new side had other changes to commits too, and both had the old pace, of about one core.
"Worked" is the job's own count: the workers, and the flushes and compactions meanwhile, but not the nodes' copying.

| | Build, s | Scan | Load | Catch-up | Worked |
|---|---|---|---|---|---|
| Before | 8.4, 7.3, 9.4 | 3.8, 3.0, 4.7 | 3.0, 2.8, 3.1 | 1.1, 0.9, 1.1 | 6.9, 5.2, 7.8 |
| After | 5.1, 6.0, 4.9 | 2.2, 1.7, 2.0 | 1.9, 3.1, 2.0 | 0.6, 0.7, 0.4 | 3.7, 4.3, 3.9 |

**That is 0.6 of the cost, and not the 300 ns that we wanted.** One partial index took 2.7 s, and one of three columns 6.7.

## What failed

| Idea | Result (busy) |
|---|---|
| Map the files, in place of reading them | 56 ns for 150 bytes with their checksum, against 45. Populating the map changed nothing. |
| XXH64 for short keys in Go, to save the call into assembly | 6.2 to 12.5 ns, against the library's 5.6 to 11.2 |
| Huge pages for the sort | None: 98 ns with the merge, against 93 |
| Runs of 0.5, 1 or 4 MB | What the sort gains the merge loses: 92 to 97 ns together. Digits of 8 or 9 bits cost 4 to 16 more than those of 11. |
| Loops without calls, so that Go spills no registers | Fewer instructions, but only the verification gained measurably, 5 to 10 ns. It is kept. |

We had expected batches to give a third of the cost. We had counted the instructions that the work needs, and Go's slices take about three times as many.

Not built, by reasoning:

- **Overlapping the load with the scan.** No file can be written until every shard has been scanned, and with one core it would gain nothing.
- **A cheaper digest** would save about 30 ns. Nodes of two versions must agree on it, so both would have to stay.
- **Hashing entries as they are written,** in place of reading them back, would save 30 ns, and no longer check the files or the ingest.

## Next

Keys of up to 15 bytes could be sorted and merged as two words, with no records behind them: perhaps 50 ns. The node still copies and allocates each shuffled byte about three times, and copies files through its own buffers: about 55 ns.
If workers exchanged blocks and files directly, the node would do nothing for a row. An expression costs 100 ns and more, in the interpreter.
