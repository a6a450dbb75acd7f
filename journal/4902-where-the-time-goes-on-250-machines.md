# Where the time goes, on 250 machines and on the slice

Status: current. [4903](4903-the-relays-on-250-machines.md) has the same table after the relays were mended.
Subject: Benchmarks and runs on separate machines.

These runs of `d0ed76f3` answer the two questions of [4901](4901-a-fleets-test-that-can-pass-or-fail.md). The borrowed VMs had eight cores each. Their packets pass through tunnels that use those cores,
and their hosts are busy: of 250, the median lost 0.15 of a core, about 22 lost over two, and the worst 4.6. A bare round trip took 2.9 ms, with a p99 of 20.
Every answer and both audits were right. The raw results are [whole-250-vms.txt](../bench/results/whole-250-vms.txt) and [slice-18-vms.txt](../bench/results/slice-18-vms.txt).

**At full size a build took 23 and 36 s, against a limit of about 1.1 and a goal of 10. Nine machines in ten needed under 3 s for their work.** The rest is a tail and small steps.
**The five members of the time quorum are the bottleneck,** of the requests and of the load's tail.

## The rate

300 million rows, 800 shards and 250 machines, of which 248 had a client. The floor ran first, for 10 s at each rate.

| Offered | The floor's median read and write, ms | Its p99 of writes |
|--:|--:|--:|
| 750,000 | 14, 34 | 6,062 |
| 562,500 | 7.5, 19 | 2,458 |
| 375,000 | 4.4, 12 | 594 |
| **262,500** | 3.4, 9.1 | 176 |

The floor's median client kept a p99 of reads under 135 ms at every rate, and a few starved machines fell seconds behind. So these VMs cannot show 750,000, and all that follows is at 262,500.

## The table

The first build had the usual skew. The second had a tenth of it, to tell hot rows from slow machines.

| Seconds, from the start of each phase | Half of the machines | 90% | The last | The tail | The limit |
|---|--:|--:|--:|--:|--:|
| Scan | 0.41; 0.40 | 0.65; 0.64 | 2.5; 2.8 | 1.9; 2.2 | 0.05, with the load's computing |
| Load: shuffle, sort, write and copy | 1.4; 1.2 | 2.2; 2.0 | 10.1; 22.5 | 7.9; 20.5 | 0.45 |
| Verify, after the last load | | | 0.12; 0.12 | | |
| 13 small steps, each of which waits for all | | | 10.4; 10.0 | | 0.64 |
| **The whole** | | | **23.2; 35.7** | 9.8; 22.7 | **1.1** |

**The limit.** Computing: 300 million rows at an estimated 185 ns, on the 1,150 cores that were idle. Sending: 11.1 GB, or 44 MB a machine, at the 99 MB/s that the median machine reached at best.
The disk runs beside that, and needs 0.16 s at its best 283 MB/s. Waiting for all: 16 times two round trips, by way of a relay, at their p99 of 20 ms.
The nodes worked for 318 and 367 s, six times that estimate, and still it hardly matters. Without traffic, the load's two indexes took 7.5 and 3.9 s.

| Up to the 90%, in the first build | Scan | Load |
|---|--:|--:|
| A task's time: computing, or on its own disk | 60% | 14% |
| Waiting for a core, or for its share | 39% | 8% |
| Waiting for other nodes' entries | | 46% |
| Waiting for the replicas to copy and ingest | | 31% |
| The mean machine's cores: workers | 0.8 | 0.2 |
| The node; the client and the kernel | 1.2; 1.6 | 1.3; 1.7 |
| Idle; stolen | 3.8; 0.6 | 4.2; 0.6 |
| Sent; written, MB/s (1.7; 4.1 before the build) | 1.7; 3.7 | 20; 22 |
| The disk was busy (43% before) | 46% | 45% |

The second build's shares are within nine points of these. The records do not separate a task's computing from its reads of the disk.

| Why the last tenth were last | A slower machine | Waiting for others | More work | A fault | Other |
|---|--:|--:|--:|--:|--:|
| Scan | 20; 16 | 0; 0 | 0; 0 | 0; 0 | 6; 10 |
| Load | 19; 20 | 6; 5 | 0; 0 | 0; 0 | 0; 0 |

*Slower* means that its host took over a core. The *other* scans mostly ran slowly with less stolen. Only 9 loads of each build were moved or repeated, and 0 and 4 scans, although the slowest scans took six or seven times the median.
**The very last loads were on members of the time quorum:** 9 of the last 12 in the first build, and all of the last 8 in the second. Their time went to copying, up to 21 s for 10 MB, on a machine with nothing stolen.

| Single requests, ms | Median read | p99 | Median write | p99 | Unsent or failed |
|---|--:|--:|--:|--:|--:|
| The floor | 3.4 | 98 | 9.1 | 176 | 0 |
| A control, with no build | 15 to 53 | 514 to 2,376 | 31 to 102 | 582 to 2,441 | 0 |
| Before the builds | 37; 46 | 1,045; 831 | 70; 89 | 1,172; 901 | 797; 0 |
| During them | 54; 60 | 4,194; 5,374 | 104; 118 | 4,686; 5,472 | 13,150; 2,405 |

The median client's p99 of reads during the builds was 121 and 110 ms, and the members' clients had up to 20 s. Nearly all the misses are requests that waited 20 s for a connection.
In the first build 74 more failed. Its examples are writes that timed out, and with less skew there were none, so we infer that the hot rows still give way behind slow rounds. No request got 57P03, as 39 did in the earlier trial.

| At the gateway, ms of the mean request | Round of the time | Read | Commit wait | Prepare | Lock | Receipt |
|---|--:|--:|--:|--:|--:|--:|
| Before the first build | **32** | 8.6 | 4.3 | 4.6 | 1.2 | 0.4 |
| During it | **47** | 8.2 | 6.8 | 5.0 | 2.6 | 0.4 |
| The slice's last turn, for comparison | 4.7 | 2.9 | 0.1 | 1.8 | 0.2 | 0.3 |

## What stands in the way

1. **The members are overloaded, and that switches the relays off.** The nodes began 16,700 rounds a second, their whole ration, and each asked all five: 83,000 calls. A member sent 20,000 messages a second, where the median node sent 5,400.
   A node uses its relay only while its share of the ration, 15.6 ms here, is over twice as long as a direct round. Once the members are slow that is never so, and in both builds there were hardly any calls to relays.
   For part of the control relays were in use, and the median read was 26 to 34 ms. The members still got 80,000 calls, since a relay has the shares of its group.
   Under the floor the same five machines were as quick as the rest, though one of them later lost four cores to its host. No member was replaced.
   So the ration is too high for such machines, and nothing lowers it when rounds grow slow. Next: let slow rounds mean fewer calls, always use relays at this size, and keep shards and loads off the members.
2. **A load waits for a slow machine's copy, and a slow scan is seldom repeated.** A scan that has taken three times the median should begin again on another replica.
3. **The small steps take 10 s,** against 0.8 to 1.2 on the slice. Each waits for the slowest of 250 machines, and the members are also etcd's voters, so we expect the first point to shorten them. That is not measured.
   `unpin` alone took 1.4 to 1.6 s, and nobody needs to wait for it. By counting, a pass of the catch-up is up to 200,000 Raft entries of three writes each; it took 1 s.

**Our wrong guess** was that the slice, with its rounds scheduled as for 400, stands in for the whole. It has each node's share of the ration, but its members get 11,000 calls a second and not 83,000. It needs that load added.
We also expected the hot order to set the whole's p99. With a tenth of the skew, p99 was no better.

## The slice

18 VMs, 13.5 million rows and 37,500 requests a second. **It does not pass.** The floor held every run, and no request failed.

| Mark | Run by run | Judged | Limit |
|---|---|--:|--:|
| Median read, over the floor's | 2.48, 2.69, 2.76, 2.55, 2.60 | **2.60** | 2.5 |
| Median write | 2.18, 2.38, 2.21, 2.26, 2.29 | **2.26** | 2 |
| p99 of reads | 4.10, 3.80, 1.13, 1.69, 0.86 | **1.69** | 1.5 |
| p99 of writes | 2.52, 2.54, 0.97, 1.22, 0.70 | 1.22 | 1.5 |
| p99 of writes with the hot order, ms | **2,884**, 81, 121, 67, 83 | **10.2** times, at worst | 2 |
| The build, s | 2.8, 4.0, 5.8 | 5.8 | 10 |
| p99 of writes during it, over the control's | 0.97, 0.98, 1.70 | 0.98 | 1.25 |
| During the one drop | 2.34 | **2.34** | 1.25 |

- The hot order at its full load cost nothing in four runs of five. In the first, a lock took 374 ms on average and a prepare twice as long as usual, while 12 leaderships changed and three machines lost over two cores each.
  We infer that the hot row's leader was one of those. In the next two runs it was on none of them.
- The first two runs' p99 of reads is that of one gateway, whose host took three cores: 602 and 338 ms, where the median client had 40 and 32.
- The wait for the round is half of the mean request. The commit wait is gone: 2 requests in 100 have one.
- The drop's mark rests on one second. The 10 s before it were already at 1.6 times the control.
- The median scan took 0.3 s in all three builds. The slowest took 0.8, 1.7 and 2.5 s, and that is why each build was slower than the last.
- One duplicate undid a unique build in 6.9 s. With one machine paused for 40 s and another without power, a build took 11.0 s, of which 6.2 waited for their leases. No request failed in either.

The slice took 24 core-hours, and the whole 332.
