# A node with little memory runs few threads

Status: current.
Subject: Overload and memory.

On a busy machine of 32 cores, the two tests of [journal 1410](1410-charge-locked-wide-rows.md) failed: a node of 256 MB with rows of 6 MB took 262 and 265 MB.
We ran both tests on eight busy cores. The figures are the peak resident memory of each run.

| | Runs | MB | Over 256 |
|---|--:|--:|--:|
| `GOMAXPROCS=32` | 35 | 203 to 276 | 11 |
| `GOMAXPROCS=8` | 8 | 211 to 229 | 0 |
| 32, but one compaction at a time once values are wide | 10 | 219 to 271 | 2 |
| **32, but at most one thread for each 16 MB of the heap, which is 7** | 10 | 212 to 230 | 0 |

**A wrong guess.** With 32 cores Pebble may run eight compactions, and the store makes room for the blocks of one. Limiting them changed nothing, and we did not keep it.

**The cause** is in Go's heap, whose limit is 116 MB here. Under `gctrace`, a collection that took 50 to 90 ms saw the heap grow by up to 55 MB, to as much as 181, and up to 138 MB was found live.
A reply is not charged until after it has arrived. We infer that the number of such replies grows with the threads that run at once, and did not count them.

**The cost.** A node of 128 MB runs 4 threads, one of 256 MB 7, one of 512 MB 16, and one of 1 GB 35. By default a node takes a quarter of the machine,
so the limit applies only to a machine with under about 120 MB for each core, or with a small `--memory`. We did not measure the throughput of such a node.
