# A clean stop of all nodes lost counts of reads

Status: current.

**How it showed.** While it attacked [1372](1372-a-clean-stop-lost-counts-of-reads.md), an independent check read an index 300 times, and stopped three nodes together. After their start `ledgerline.indexes` had 227 of those reads, in three runs of three. Before 1372 it had all.
Stopped one after another, they lost some both before and after 1372.

**The cause.** A node stores its counts in etcd, which has no majority left when the last ones stop. 1372 made that store later, so it lost the race more often.

**The fix.** If etcd does not take the record at a stop, the node writes it to the file `usage` in its directory. At its start it takes the greater of each count, and stores that. It now reads its record at once, so that it has the whole sums by the time that it stops.

**The test.** `TestACleanStopOfAllNodesKeepsTheCountOfReads`.

**The cost.** One read of etcd at each start, and a new file, which earlier releases ignore. The file is not synced, since a crash may lose those counts anyway.
