# Measure a tree before the C printer gets it

Status: current. It adds to [580](580-no-text-hides-its-depth.md).
Subject: Overload and memory (bug).

A view with 1,200 brackets, each with an `AND` and an `OR`, ended the node. The guard counts tokens, and takes both words for separators, so the tree was twice as high as it thought.
But a better estimate would not have been the cure. The parser takes about 130 bytes of stack for each nested message, and the printer's decoder nearly 2 KB, so one limit cannot suit both.

`Deparse` now decodes its own bytes with a limit of 3,000 nested messages before C sees them. That is the real height, also of a tree that we have rewritten. The parser keeps the estimate, which leaves it a margin of four.
glibc gives threads 2 MB under `ulimit -s unlimited`, so a constructor now asks for 8 MB. The main thread's stack is still the limit's, so a limit *below* 8 MB remains unsafe.

`FuzzDepth` nests any pair of strings as deeply as each guard allows. It found nothing in 5,000 shapes.

Four other places misread what they depend on:

| | Cause | Checked against |
|---|---|---|
| Some passwords never logged in | PostgreSQL's SASLprep judges characters before it normalizes them, and maps U+200B to a space. | Verifiers from libpq |
| A cancel over TLS was reported as failed | We sent no closing alert. | The bytes on the socket |
| An etcd before 3.6 could fill | Its quota is only in its metrics. | etcd 3.4.23 with 600 KB, without TLS: DDL got 54000 at 300 KB |
| `workload load` panicked after a split | It took shard IDs to have no gaps. | A cluster |
