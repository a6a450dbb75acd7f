# Shorten the wait for a round in a large cluster

Status: current. It adds to [4704](4704-let-slow-rounds-mean-fewer.md).
Subject: Time.

## The problem

On 250 machines a request waited 14 ms for its round, and the median read took 18 ([4903](4903-the-relays-on-250-machines.md)). We had blamed the ration. By arithmetic from that run's counters it is only a part:

| | ms |
|---|--:|
| The node's next round begins. It began 200 a second, for 1,050 requests. | 2.5 to 4 |
| To the relay and back | 3 to 5 |
| The first of two relays begins its next round. Each may every 7.8 ms. | 2.6 |
| The relay's round | 3 to 4 |

And the mean read took 23 ms, which is the sum of the round's 14 and its own 8. So we infer that most reads were not made beside their round. A node gave that up once more than one in 33 had to be repeated with the longest lead, 15 ms, and rounds there have a long tail.

## The decision

Neither change involves a rule of safety.

1. **With cores to spare, a read goes beside its round until a third of the reads are repeated** ([`lead.go`](../internal/cluster/clock/lead.go)). A repeated read ends no later than one that had waited. It only costs a call.
2. **A relay's ration follows the members' speed** ([`schedule.go`](../internal/cluster/clock/schedule.go)). It may begin a round every two rounds' time, between the 4,000 a second of 4704 and the 16,000 of smaller clusters.
   Members that slow down get the old ration again, and fewer still when they are very slow. At 250 nodes this changes nothing once a round takes 3.9 ms, and at 400 once it takes 6.3.

## The questions for borrowed VMs

1. **The slice, 18 machines.** Do the two changes shorten a request, each by itself, and does the slice meet its marks? Both act on the tail of real round trips, which one machine does not have. It also rehearses the faults.
2. **The whole, once.** Is the index readable within 10 s now that slow tasks are handed on sooner? Do a duplicate, a pause and a power cut leave every answer right at that size? The tail is set by the slowest of hundreds of machines, and no fault has been tried on them.

## Measured

On the slice, at 37,500 requests a second and with rounds scheduled as for 400 nodes. The three programs took turns on the same data, each for 10 s after a restart and 8 s of warm-up. Every answer was right.

| Run by run | Before, `311ea93b` | With the first | With both |
|---|--:|--:|--:|
| Median read, ms | 13.5, 12.5, 13.9 | 13.0, 11.5, 12.0 | **7.9, 8.1, 8.0** |
| Median write | 26.0, 25.9, 26.8 | 29.6, 26.0, 26.0 | **21.8, 20.7, 20.7** |
| The mean request's wait for its round | 10.2, 9.2, 11.7 | 10.0, 7.8, 8.3 | 5.7, 5.1, 6.7 |
| Reads repeated, a second | 942, 922, 954 | 2,095, 2,185, 1,821 | 1,416, 989, 1,503 |
| Calls to the members, thousands | 3.2, 2.9, 3.1 | 3.0, 3.1, 2.9 | 7.9, 7.1, 7.1 |
| p99 of reads | 46, 1,303, 573 | 627, 206, 37 | 2,359, 56, 618 |

The first change gains about 1.1 ms of a read, for 2% more reads at the shards. The second gains 4 ms of a read and 5 of a write.
p99 says nothing here. In the three bad runs that we looked at it was one gateway's, while a host took 2.6 to 4.6 cores from a machine, and the median client had 28 to 81 ms.

**The slice flatters the second change,** since its members get the calls of 18 nodes and stay quick. It also shows what 4704 had cost where they do: the median read had been 7 to 8.6 ms before that.

| Option | Why not |
|---|---|
| Double the ration outright | At 250 nodes it would save 1.3 ms, and bring the members close to the load that saturated them. |
| More rounds in flight from a node to its relays | About 1.5 ms, by arithmetic, for nearly twice the 84,000 calls to relays. |
| A longer lead | It delays the commits of the busiest keys, and scans cannot use it. |

The raw results are steps 02 to 10 of [slice-18-vms-rounds.txt](../bench/results/slice-18-vms-rounds.txt). [4911](4911-faults-and-the-hot-order-on-250-machines.md) has the slice's marks, and the whole.
