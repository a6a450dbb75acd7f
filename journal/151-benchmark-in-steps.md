# Run the large benchmark in steps, with clients that outlive each step

Status: current.

## The problem

The run on 400 machines has about 17 minutes and no second try. `workload run` was one process
from start to end. Its clients dialled in and died with it, and any error ended all. A second
run had every client read the whole table. We found this by reading the code, not by running it.

## Steps

Clients now listen, and stay up. A step is a short-lived coordinator that dials them. The database
records how often the table has been used, and a client keeps its model of the rows if it still owns the
same share of them.

We considered a long-lived coordinator that takes steps from a queue. It would be one more thing to
lose, and to talk to. With a process for each step, a stuck step is ended like any other process. Its
clients stop sending when its connection closes.

Every call to a client has a time limit. One that misses it is left out of that step. The
price is that its figures for the step's earlier phases go with it, since they are collected at the end.

## The coordinator must not disturb its machine

It shares two cores with a node. So while traffic runs it sends one small call to each client for each phase.

- **Metrics.** It used to read every node's `/metrics` at each phase's edge. Now each client reads
  those of the node beside it.
- **Histograms.** 400 clients send two for each second: 40,000 for a step of 50 s. Measured on
  one histogram of 500 latencies, on a busy machine:

| Sent as | Bytes each | Decoding and merging 40,000 |
|---|---|---|
| The library's compressed form | 372 | 3.9 s |
| Pairs of latency and count, added without unpacking: **kept** | 741 | 0.24 s |

They are collected only once the traffic has stopped.

## The peak

Flat out, a client's connections wait longest at the slowest shard, so that is where they end up. With
hundreds of shards the rate would be that shard's. We did not measure this; it follows from the queueing.

So the step offers fixed rates, 1.4 times higher each time, and then halves the gap. Each is judged from
when requests were due, so a growing backlog shows as latency. p99.9 has a limit too, because one client of
400 is only 0.25% of the requests.

The first failure is tried again. On six machines that happened at once: 16,464 requests a second gave a
p99 of 117 ms and then of 92. A few failed requests disqualify a rate but do not make the search try
lower rates.

**The limit on p99 decides the result.** We expected a knee in the curve of latency against rate, and on
two-core VMs there is none ([153](153-rehearsals-on-small-vms.md)). The report therefore shows
every rate that was tried.
