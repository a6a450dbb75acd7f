# An idle node outgrew its small pages

Status: current.
Subject: Overload and memory.

`TestAnIdleNodeIsSmall` found 101 MB, against its limit of 100. Since `32c6bd69` the binary's resident pages had grown by 8 MB. The garbage of a start now also passed the 28 MB of the heap that keep small pages, and touched up to six huge ones.

| Just after a start, on 12 shards | Largest node, MiB | Of |
|---|--:|--:|
| Before | 102 | 15 nodes |
| Free the start's garbage | 92 | 12 |
| Small pages for the first 64 MB | 98 | 36 |
| **Both** | 89 | 36 |

Unmapping the binary's pages would lower the figure and free nothing. We did not measure what 36 MB more of small pages cost a busy node.
