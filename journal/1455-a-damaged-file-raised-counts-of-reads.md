# A damaged file raised the counts of reads

Status: current.

**How it showed.** An independent check flipped one bit in the file `usage` of [1453](1453-a-stop-of-all-nodes-lost-counts-of-reads.md). After the next start `ledgerline.indexes` had 214 reads of an index that had had 150.

**The cause.** The file had no checksum, and a node keeps the greater of its count and etcd's.

**The fix.** The file begins with a checksum. A node ignores a file that does not match it.

**The test.** `TestADamagedFileGivesNoCounts`.

**The cost.** None. No release has written the file.
