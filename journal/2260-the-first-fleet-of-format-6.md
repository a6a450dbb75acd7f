# What only separate machines can tell of format 6

Status: current.
Subject: Benchmarks and runs on separate machines.

## The questions

On eight shared cores a request now costs about 100 µs, and a build takes 0.56 of PostgreSQL's time. There the nodes, the build and three copies compete for one set of cores and one disk, and a packet costs almost nothing.

1. **Can 512 cores hold 750,000 requests a second** on 300 million rows and 800 shards, and if not, what stops them? [384](384-measure-on-26-and-64-machines.md) held 380,000, before the time was confirmed by a quorum.
   One machine cannot offer that rate, so it shows neither the hot order at its full load nor the time's voters under 64 busy nodes. This needs 64 machines of eight cores.
2. **At half of their peak, is the index readable in 10 s, unharmed,** also with one machine paused and one without power?
3. **With one node on each of three machines, how does a build compare with PostgreSQL's?** This needs four machines of eight cores, one of them for the clients.

## Sixty-four machines, at `1d06dda9`

**No to the first two.** Every answer and every audit was right ([raw results](../bench/results/64-vms-format-6.txt)). The hosts were busier than 384's: a bare round trip had a p99 of 15 ms against 7, and the worst VMs lost five cores of eight.

| Offered | Median read, write, ms | p99, ms | |
|--:|---|---|---|
| 100,000 | 20, 41 | 103, 170 | |
| 150,000 | 21, 44 | 105, 175 | |
| 300,000, three runs | 35 to 60, 69 to 115 | 6,800 to 11,500 | The median client had a p99 of 95 to 206 for reads. The worst VMs fell seconds behind as gateways. |
| 450,000 | 181 to 261, 243 to 311 | 2,400 to 3,500 | About 400,000 were answered |

| At 150,000 a second | Build, s | p99 of writes, before → during |
|---|--:|--:|
| Plain | 12.6 | 175 → 206 |
| With a pause and a loss of power | 14.6; two requests got 40001 | 156 → 202 |
| Unique, undone by one duplicate | 16.7 | 168 → 276 |

What it showed, by size:

1. **A read took eight bare round trips at any load.** We blamed the relays, but 64 nodes use none. A round of the time took 5.8 ms, a node ran one at a time, and the read began only after it.
2. **A request costs 400 to 600 µs there,** and 100 on three nodes. A node made 15,000 writes to sockets for 4,900 requests, and system calls and the scheduler took two fifths of its CPU.
3. **A build's length is its tail.** The median scan took 0.7 s and the slowest 3.2. The slowest load had queued for 3 to 6 s on its node. The small phases took 3.1 s together.
4. A slow node gave all its leaderships to one or two neighbours, so one led 34 where the median was 12.
5. Loading the rows took 109 to 130 s, against 30 in 384's run.

We hoped that `GOMAXPROCS=2` would spare the hosts wake-ups. Requests then waited for 20 s while nodes used 1.1 cores. That trial also began on cold nodes, 11 s after all were killed, so it does not tell which was the cause.

## Three machines, a first try

One run each, on 20 million rows, built in 5.8 s against PostgreSQL's 23.6. It does not count. The clients' one machine limited both peaks, as far as we can tell: the thread that carries its packets was 75% busy at 30,000 a second, besides what its host took.
At half of our peak, which was that rate, requests fell 7 s behind. A control run on the same nodes then held it for 100 s. So offer a set rate, well below what the clients' network carries.

At 12,000 a second, on four other VMs, three runs each built in 3.3 to 5.2 s against 14.1 to 17.4 ([raw results](../bench/results/3-vms-format-6.txt)). Our builds did not raise p99.
But our median read took two to three times PostgreSQL's with no build at all, and rose from run to run. We did not trace that rise.

## The second fleet

Keys are now read beside their round of the time ([2180](2180-rounds-between-many-machines.md)), and a build's loads no longer queue behind deliveries. Both were tried only with emulated delay.
The same two questions need the same 64 machines, and a third joins them: is it the hot order that caps the rate?

**Still no,** at `30c5a5e1`. The VMs were others, and as busy: a bare round trip had a p99 of 13 ms.

| | First fleet | Second |
|---|--:|--:|
| Median read and write at 150,000 a second, ms | 21, 44 | 13, 38 |
| Cores of the median server then | 1.38 | 1.57 |
| Build, s | 12.6 | 13.2 |
| p99 of writes, before → during, ms | 175 → 206 | 157 → 166 |
| p99 of reads at 300,000, s | 6.8 to 8.5, over 10 to 15 s | 0.6 and 1.1, over 5 s each |

No rate had a p99 under 100 ms, down to 109,000. The slowest load still took 6.1 s against a median of 2.4, with 2.2 s in its queue and 2.9 in copying.

**There are two caps.** At 450,000, the median client's p99 of reads was 3.9 s. With a busiest order of a tenth the traffic it was 0.44 s and no request timed out, but the worst VM still fell 18 s behind.
So the hot orders give way there, and the slowest machines at about 300,000. Each client uses only the node beside it, and the cluster cannot move that work.

We guessed that the stolen time was the cost of waking idle virtual cores, and kept them awake with loops at idle priority. A server then used 1.16 cores, but the median read took 43 ms.

**An audit failed twice, and the audit was at fault.** It began right after such an overload, and found the right counts with wrong sums, and the buyer index unlike the table.
It compares readings of different times, so nothing may write meanwhile. But updates that their clients had given up were still queued for the hot orders.
We repeated the overload and sampled every node: about 1,700 commits came in the 10 s after the last client had stopped, and the audit failed again. Each time the next audit passed, and `check_index`, run after the first, found nothing.
The audit should wait until no session writes. It does not yet.

Next: let a queue for a row refuse what would wait for seconds, take a slow node's loads away sooner, and give clients a balancer.
