# Faults and the hot order, on 250 machines

Status: current. It follows [4903](4903-the-relays-on-250-machines.md).
Subject: Benchmarks and runs on separate machines.

These runs answer the two questions of [4910](4910-a-read-waited-for-its-round.md). The borrowed VMs had eight cores each, and were others than before, so no comparison with an earlier run is an alternating one.
Every answer and both audits were right. The raw results are [whole-250-vms-faults.txt](../bench/results/whole-250-vms-faults.txt) and [slice-18-vms-rounds.txt](../bench/results/slice-18-vms-rounds.txt).

**300 million rows were indexed in 10.4 and 10.2 s at 375,000 requests a second, and in 8.2 s at 262,500. The faults cost time and no request. The target's hot order is more than its row can take there.** Neither fleet meets its marks.

## The whole

`ed948e08`, 250 machines and 800 shards. The floor held 375,000 requests a second, with a p99 of writes of 141 ms, and not 562,500 (578 ms). At most times 10 to 16 machines were losing over two cores to their hosts.

| | `054c7f43`, on other VMs | `ed948e08` | The same, at what the floor held |
|---|--:|--:|--:|
| Requests a second | 262,500 | 262,500 | 375,000 |
| **The build, s** | 12.5; 11.0 | **8.2** | **10.4; 10.2** |
| The scan: 90% of the machines, and the last | 0.6, 2.8; 0.6, 2.9 | 0.6, 1.2 | 0.6, 1.2; 0.7, 1.2 |
| The load, likewise | 1.5, 4.3; 1.3, 4.2 | 1.6, 3.2 | 1.6, 4.8; 1.7, 4.6 |
| The small steps | 5.3; 3.7 | 3.7 | 4.4; 4.3 |
| Median read and write before it, ms | 17, 34; 16, 32 | 13, 27 | 18, 40; 17, 36 |
| p99 of writes, before → during | 237 → 317; 141 → 145 | 110 → 155 | 165 → 260; 214 → 241 |
| The mean wait for a round, before it | 14.1; 12.9 | 9.5 | 14.2; 11.9 |
| Calls to the members, thousands a second | 35; 32 | 35 | 31; 34 |

- **The scan's tail has gone** ([4830](4830-race-the-tail-of-a-phase.md)): 0.5 s, where it was 2.2, for about 20 repeated scans of 800.
- **The load's tail has not.** At 375,000 the last four loads of each build were on one machine, and spent 2.4 to 3.7 s copying. One had lost 3.4 cores. The other had lost none, but was a member of the time quorum, etcd's leader and the jobs' owner.
  None of those loads was raced. Without that tail the builds would take a little over 7 s.
- **The members get as many calls as before,** as [4910](4910-a-read-waited-for-its-round.md) predicted at this size. As a rule 6 to 8% of the reads are repeated, where it was 3.5.
  A later run at 262,500, with the buyer index in use, had a median read of 17 ms. So this run cannot show what 4910's first change gains.
- The controls' p99 of writes was 1,090 and 268 ms, so the builds meet their mark against them by luck. Against the 10 s before, it rose by 1.6, 1.1 and 1.4 times.
- Without a hot order the median read took 5.4 times the floor's, the median write 4.4, and their p99 3.6 and 2.5 times.

### The faults

| At 375,000 requests a second | Took | Failed requests | p99 of writes, ms |
|---|--:|--:|--:|
| One duplicate undoes a unique build | 14.4 s | 0 | 2,933, and 8,585 in the 5 s after |
| A build in whose scan one machine is paused for 40 s, and another loses its power | 13.6 s | 0 | 705 before, 750 during, 1,012 after |

The second waited about 4 s for the two nodes' leases. Both rejoined, and the audit found every acknowledged write, and 307,573,575 rows in each index.

### The hot order

| The busiest order's requests a second | All requests | The mean call for a lock, ms | p99 of writes | Timed out |
|--:|--:|--:|--:|--:|
| 190 | 375,000 | 20 | 315 | 0 |
| 1,875, the usual share | 375,000 | 15 to 30; at times 40 to 140 | 165 to 1,090; at times 2,400 to 8,600 | 0 |
| **3,750** | 375,000 | 139 | **16,122** | **352** |
| 190 | 262,500 | 18 | 221 | 0 |
| **3,750** | 262,500 | 127 | **3,342** | 0 |
| 3,750, on the slice | 37,500 | 12 | 67 to 99 | 0 |

We have the counters and no trace, so this is an inference. At 3,750 requests the row is in 75 blocks of two rows a second, so each may hold it for 13 ms, less what the other writes take.
A block holds its lock while its gateway gets the answer, perhaps locks the other row, and sends the prepare. That is one or two calls, and one took 6 to 12 ms on average here, against 4 to 6 on the slice. A block from a starved gateway takes hundreds.
So the row's queue grows without end, and then holds the clients' connections: p99 of reads was 4.8 s. At the usual share the row is close to its limit, which would explain the drop (2,441 ms) and the duplicate: in both, the calls for locks slowed more than the reads.
We have not separated what 4910's reads ahead add to this. The hot order had never run at its full load on so many machines.

**Our wrong guess** was again that the slice stands in for the whole. It has the hot row's load, but not the mean round trip of 250 busy machines.

## The slice

`92d10a3a`, 18 machines, 13.5 million rows and 37,500 requests a second. The floor held every run, and no request failed.

| Mark | Run by run | Judged | Limit | In [4902](4902-where-the-time-goes-on-250-machines.md) |
|---|---|--:|--:|--:|
| Median read, over the floor's | 2.91, 3.13, 3.33, 3.33, 3.29 | **3.29** | 2.5 | 2.60 |
| Median write | 2.56, 2.63, 3.14, 3.00, 2.98 | **2.98** | 2 | 2.26 |
| p99 of reads | 1.68, 1.58, 1.95, 1.87, 1.82 | **1.82** | 1.5 | 1.69 |
| p99 of writes | 2.02, 2.02, 2.28, 2.24, 2.12 | **2.12** | 1.5 | 1.22 |
| p99 of writes with the hot order, over that without | 1.35, 1.32, 1.27, 1.38, 1.08 | 1.38 | 2 | 10.2 |
| The build, s | 3.9, 2.0, 2.1 | 3.9 | 10 | 5.8 |
| p99 of writes during it, over the control's | 9.24, 1.14, 1.05 | 1.14 | 1.25 | 0.98 |
| During the one drop | 1.36 | **1.36** | 1.25 | 2.34 |

The ratios to the floor are worse than in 4902. The ration of [4704](4704-let-slow-rounds-mean-fewer.md) came between, and 4910 wins back only a part of it: the mean request waits 6.4 ms for its round, where it was 4.7.
And these machines were quieter, so the floor's p99 of writes was 23 to 44 ms and not 67 to 112.
The hot order's p99 of 2.9 s did not recur. The first build's p99 was that of one gateway, 1,180 ms where the median client had 33. Its load waited 1.5 s for others' entries, and we did not trace why.
A duplicate undid a unique build in 3.2 s, and a build with the pause and the power cut took 12.2 s, of which 8.2 waited for their leases.

## Next

1. Shorten a block's hold on a hot row, or bound the row's queue so that it cannot take every connection. Reproduce it first with `bench/stress hot`, at `-round-trip 8ms` and with `-jitter`.
2. Race a load that is slow in copying, and keep loads off the members.
3. The small steps, which are now two fifths of a build.

The slice took 40 core-hours, and the whole 440.
