# Leave the scheduling as it is: at half load, only fewer threads free cores

Status: current. It adds to [1941](1941-the-path-from-socket-to-shard.md).
Subject: The CPU cost of a request.

## The problem

At half of peak three nodes keep 6.2 of 8 cores busy, and a build gets only the rest. The roofline is the cost at the peak, which would be 4 cores.

On four busy cores a request cost 104 µs at the peak, and 190 at half of it. There it made 2.2 writes to sockets, 3.2 reads, 0.9 polls, 0.4 calls of futex, 0.3 naps, 0.08 syncs,
1.3 switches of threads, and about 85 allocations, a third of them in Raft. Sockets were 17% of the profile, Go's scheduler and its monitor 12%, the log's writes 7% and allocation 7%. No function of ours had over 1.2% by itself.

## The options

Variants took turns of 0.5 s in one cluster: three nodes on 8 cores, 5 million rows ([raw results](../bench/results/half-load-variants.txt)). The code is in commit 037c6bd9.
Series A offered 38,000 requests a second, and counts the nodes' processes. Series B offered 32,000 on a busier host, and counts the kernel's threads too. Both kept 6.5 cores busy, which is somewhat over half of peak.
Standard errors are under 1% in A, and 1 to 2% in B.

| Change, by itself | CPU, A | CPU, B | Median read / write in A, ms | p99 of writes |
|---|--:|--:|--:|--:|
| As it is | 174 µs | 203 µs | 1.25 / 4.7 | 12.0 |
| Three processors a node, for four | -3% | -3% | 1.47 / 5.1 | 13.9 |
| Two processors | -23% | | 2.73 / 8.8 | 25.7 |
| Timer slack of 2 ms, for 0.5 | -2% | -2% | 1.40 / 5.2 | 12.0 |
| A sync waits in Go's poller, through the kernel's asynchronous I/O (96e70a46) | -5% | **+2%** | 1.15 / 4.8 | 11.8 |
| A sync gives its processor up at once | +2% | | 1.20 / 5.2 | 12.1 |
| 3 ms between syncs; in B up to 2 ms, by the share of reads | -2% | 0 | 0.93 / 6.5 | 11.3 |
| Replies share the connection of calls | -1% | | 1.40 / 5.0 | 13.7 |
| Outcomes wait for the next frame | +1% | | 1.26 / 4.9 | 10.8 |
| 300 µs between writes to peers | -1% | | 1.48 / 5.2 | 10.8 |
| Writes skip the round of the time, which is unsafe: a bound | 0 | | 1.29 / 3.8 | 9.2 |
| `SCHED_BATCH`; each node on 3 or 4 of the cores | -1%; -1% | | 1.2 / 4.7 | 11.1 |
| Together: the poller and two processors | -19% | | 1.41 / 6.6 | 16.8 |
| Together: three processors, the slack and 2 ms between syncs | -12% | -6% | 1.11 / 5.8 | 11.3 |

The last row had later outcomes too in A. In B every row but the first had the poller, and the other single changes are measured against that.

## The decision

None is in the product. The last row is the best: it frees 0.4 to 0.8 cores at the same p99, and did not lower the peak. But a node's processors also bound a build's tasks, so four shards would take two waves.
And the slack delays the runtime's answer to a thread that blocks on the disk, which we have not measured with data larger than the memory. Our one series of builds was void: they outlasted their turns.

## Wrong guesses

- **That the sync was the root.** A node is in `fdatasync` half of the time, and Go leaves it its processor meanwhile. Waiting in the poller seemed to gain 5%, and we wrote it for the product.
  But the work had only moved to a thread of the kernel, which series A did not count. A few writers were 6 to 10% slower for it. Count what the cores do, and not what the process does.
- **That there is one root.** Our reading: whatever is saved shortens the queues, batches shrink, and the cores are as busy as before. Single savings of messages, syncs or hand-offs vanish that way. Only a limit on threads keeps them.
- **That a larger Raft log would spare compactions.** With 128 MB for 32, and 90% writes on 3 million rows, there were 8 flushes for 15, but as many bytes compacted. Inserts into the memtable rose from 4.2 to 5.5% of the CPU.
  Side by side, on 8 million rows for a minute, the two served 23,900 and 24,100 requests a second. Far larger tables and longer runs may differ.

## Next

Let the processors follow the load, while the build keeps the full number. A node with 8 processors and cores to spare cost 11% less with four, at no more latency, in one noisy series.
Skipping the round before a write is worth a fifth of its latency, but no CPU.
