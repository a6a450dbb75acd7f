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
