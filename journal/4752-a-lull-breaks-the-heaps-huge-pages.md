# A lull breaks the heap's huge pages up

Status: removed. The change is in `28810d81`. The loss that it answers is still there.
Subject: The CPU cost of a request.

**The problem.** A busy node had 411 MB in the part of Go's heap that asks for huge pages ([101](101-huge-pages.md)), and only 6 MB had them. After a start nearly all does, and also after a load and an index build.
But 10 to 30 s after the traffic stops, a collection lowers the heap's goal, and Go returns the memory. We infer that it does so in small pieces, which leaves page tables behind: the heap grows back in pages of 4 KB.
By default the kernel joins 16 MB every 10 s, for the whole machine. So a node that is measured just after its start may be a little cheaper than one that has run for a day.

| Option | Result |
|---|---|
| `MADV_COLLAPSE` under traffic, called from outside | 2.4 s for a heap of 500 MB. With pages being split and joined all the time, p99 of reads was 268 ms. Its gain was 0.5 ±4.2%. |
| Free the page tables, with `MADV_DONTNEED` on whole pages of 2 MB | Not tried. Go may allocate there at any moment, and the data would be lost. |
| Keep the heap's goal for two minutes after the traffic falls | Built, and measured below. |

Three nodes of 3 GB on four cores of a very busy VM served 10,000 requests a second, after 40 s without any. In each run one node kept its heap, and is compared with the mean of the other two.

| The node that kept its heap | Its CPU before the lull | In three periods of 8 s after it | Its page faults in them | Those of each other node |
|---|--:|--:|--:|--:|
| 1 | +3.5% | -4.2, -3.2, +0.2% | 3,500 | 65,000, 92,000 |
| 2 | +4.4% | -7.9, -4.8, -0.5% | 2,500 | 66,000, 82,000 |
| 3 | -1.9% | +2.9, -5.7, -1.4% | 1,500 | 46,000, 99,000 |

It kept 96% or more of that memory in huge pages, and the others got back 3 to 50%. **But that saved only about 3%,** mostly while the others' heaps were growing, and one run of three hardly shows it.
It helps only after a lull of under two minutes, and every node would hold its largest heap for that long after any burst. So it was reverted.

**A wrong guess.** That the pauses between a benchmark's phases do this. Ten seconds without traffic left three of four ordinary nodes as they were.

**The next step** is to measure the lasting loss on a quiet machine. If it is the 4 to 7% of entry 101, try `debug.FreeOSMemory` when a node falls idle. That returns long runs of pages at once, and after a start it leaves the heap able to get huge ones.
