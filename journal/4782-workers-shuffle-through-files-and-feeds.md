# A scan's entries wait in the page cache, and go from worker to worker

Status: current. It changes [250](250-bulk-work-in-a-worker-process.md), and builds on [4780](4780-workers-copy-the-files.md).
Subject: Backfill: scanning, sorting and SST ingestion.

## The problem

Every entry passed through two nodes: from the worker into the node's heap, in a reply to the other node, and from there to its worker. A report for each 192 KB woke the node.
In a profile of a build on 100 bytes of text (4 million rows, a busy shared machine), with the copies already in the workers, the nodes still used 0.87 times the CPU of their workers, all at ordinary priority.
A third of that was the kernel clearing new pages for their heaps. Those also bring a node's next collection forward.

## The options

| Where a finished scan's entries wait | |
|---|---|
| In the worker's heap | Rejected, though it copies least. The worker's death would lose every finished scan, and a worker could not end while a job is paused. |
| In memory that both processes map | Rejected: Linux only, so the simulation would run other code. |
| **In a file for each session, which is not synced** | Chosen. The node keeps an offset, a length and a checksum for each block. |

A file is written back only if the node's dirty block files pass its memory for builds, or 15 s after its scan. Otherwise the kernel would write it in one burst after 30 s. Most builds delete it first, and so cause no write and no discard.
The first 64 KB of a session still go to the node, so a small table makes no file, and so does everything on a full disk.

A sort reads its own node's files. For 512 KB or more from another node it opens a *feed*, a stream that both nodes hand to their workers as they do a copy's.
Less comes in pages as before: among hundreds of nodes a pair has a few kilobytes, which cost less than a connection. Pages also serve the last release, and take over from any feed that fails. Entries that come twice were always dropped by the sort.

A socket can be given to a session only when that begins, and a sort reads from many nodes. A fork for each feed would have had a buffer of its own, and so forced a merge. So a small session takes the socket, and lends it to the sort.

## The gain

This and [4780](4780-workers-copy-the-files.md) together; neither was timed alone. Three nodes on four cores of a busy shared machine, 4.4 million rows, no traffic, three turns.
The nodes' CPU includes the schema steps, the drop and whatever else they did meanwhile.

| | Build, s: before; after | Nodes' own CPU, s: before; after |
|---|---|---|
| Text of 100 bytes | 5.3, 4.4, 4.2; **3.2, 2.9, 3.2** | 10.4, 9.6, 8.9; **3.4, 2.9, 2.8** |
| Bigint | 0.84, 1.09, 0.95; 1.20, 1.34, 0.78 | 1.5, 2.2, 1.9; 2.1, 1.5, 1.1 |

So a wide key is a third faster and takes 70% less of the nodes. For a bigint nothing shows above the noise, and two turns of three were slower, in the load phase. That needs a quiet machine.
Under traffic, [4784](4784-more-timer-slack.md) has what little was measured.

## What is left in the workers

We expected one slow step for text, and found none. Of the workers' time, the scan takes 21%, writing the files 21%, receiving and checking them 17%, sending them 8%, the sort's input 13% and the verification 5%.
No function has 4%. The largest are the kernel clearing new pages for sorted runs (3.5%), the merge (3.5%) and compressing blocks (3%). Yields and reports together take about 5%.
For a bigint the scan is over half, and reading the table's blocks with their checksums is a third of that. So the workers' cost for each row is about what it was. The next step is fewer passes over the bytes, such as mapping the table's files, and not tuning.

One idle run of each of several other kinds showed none far out of line: 1 KB rows, uuid, numeric, an inverted index on arrays, partial, expression and composite keys.
The exception is a table of 600,000 rows that had just been updated twice. Its scan took 0.46 s against 0.08. We think that is the node copying its memtable, which is still done outside the worker.
