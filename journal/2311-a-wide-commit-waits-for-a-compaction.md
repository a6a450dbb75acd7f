# A wide commit waits for a compaction

Status: current.
Subject: Overload and memory.

**The problem.** After [1832](1832-few-threads-for-a-small-node.md), a node of 256 MB with rows of 6 MB still came within 1 MB of its limit. The peak was not in the reads that the tests are about, but in the inserts before them, one at a time.

**The floor** is 62 MB of code, 20 MB of idle heap, and a compaction: up to 60 MB outside the heap, and some 30 in it. That leaves room for fourteen copies of a row.
An insert had eleven at once: four in the statement, two in packing, two for Raft, and three in the writer of the SST file.

| | Runs | Peak of the inserts, MB |
|---|--:|--:|
| Before | 16 | 220 to 255 |
| The heap always lends a compaction's 25 MB | 8 | 220 to 243 |
| It lends 25 MB always, and 25 more during one | 8 | 226 to 241 |
| **Two copies fewer, and the commit waits for the compaction** | 15 | 204 to 219 |

**A wrong guess.** We took the heap to be full of garbage, and lowered its soft limit. But up to 127 MB was live.

**The decision.** A packed write's size allows for a long value's length: one byte short had made `append` copy it. A wide row keeps the buffer that it was encoded in.
And a commit that is larger than the whole quota for commits waits, for up to 2 s, while a compaction borrows of the heap. One does so only if twelve of the widest value exceed half the store's cache, so never on a node of 1 GB.
The three were not measured one by one, nor was the cost to such a node's loads. With the reads, the peak is now 212 to 224 MB. The two tests themselves took 213 to 231 MB, in 22 runs.

**Next.** The budget still takes the code for 56 MB. Correcting that shrinks every quota of a small node. And a follower cannot make a commit wait.
