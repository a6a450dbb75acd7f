# Nodes measure themselves, and a survey names the culprit

Status: current, but for `slow` and the exit status, which [5066](5066-five-incidents.md) has.
Subject: Security and operations.

With one node stopped for 80 ms in every 100, `status` and the console said healthy. A row that was read 23,000 times a second showed nowhere,
since `hot_keys` counts only waits for locks. The peers' verdict of [281](281-peers-judge-a-slow-node.md) moves leaderships, but it gives no cause,
and is off on an idle node and under a bulk load.

## The design

Each node measures itself, and sends nothing until it is asked. `ledgerline.vitals` and `ledgerline.findings` make one call to each live node, all at once.
The rules are in one place, `sql/vitals/findings.go`. `status` and the console only print its sentences.

| Question | Chosen | Rejected, by reasoning and without a trial |
|---|---|---|
| How long was a node stalled? | Five timers a second, at random moments. One that is 20 ms late stands for its lateness and one mean gap. | The 100 ms tick, which costs no wake-up: a CPU quota has the same period, so the tick could miss every stall. A 5 ms tick: 200 wake-ups a second on an idle node. |
| Is its disk slow? | The p90 of the log's syncs over 10 s | The mean or the p99: one pause of the process lengthens one sync, and would blame the disk. |
| Which key is hot? | The leader samples one read in 64 and one write in 8, into 32 counters, under the mutex that it holds anyway | Counting at the gateways: at 400 nodes each sees a 400th of the key's reads. |
| Does a query lack an index? | The rows that scans examine and do not return, by table | Running the advisor for each `status`: it samples tables, and can take a minute. |
| Who stands out? | Four times the median of the others, and above a floor | Fixed limits: on a crowded machine they name every node. |
| When is the cluster degraded? | Only for stalls that go on, and take 30% of the time and ten times the others' share | For any finding: scripts wait for exit 0 before they restart a node, and a hot key is no reason to stop them. |
| Where is `slow`? | In a view of its own | In `ledgerline.nodes`: a view cannot tell which columns are wanted, so every reader would wait 2.5 s for a frozen node. |

A node gets one finding, the cause before its effects. That mattered in the trial: the stalling node's syncs had a p90 of 100 ms, against 20 on the others.

## A trial

Three nodes and six shards, under 80 statements a second, on four cores that compilers kept busy. So the times are noisy. Each incident ran once, and its author read the result: it was no blind test.

| Incident | After | `status` said |
|---|---|---|
| None | 8 s | Nothing |
| One row read 2,000 times a second | 8 s | `(id)=(7) of orders`, read about 1,673 times a second, with its shard and leader |
| One row written 195 times a second | 12 s | `(id)=(9) of orders`, written about 199 times a second |
| 17 queries a second without an index, on 20,000 rows | 12 s | Queries scan 347,144 rows a second of `orders` |
| Node 2's syncs delayed by up to 200 ms | 13 s | A slow disk on node 2: 187 ms, against 4.3 |
| Node 3 stopped for 80 ms in every 100 | 15 s; 27 s | Node 3 stalls, for 23% of the last 30 s; for 47%, and the cluster is degraded |
| The link between nodes 1 and 3 cut | 10 s | Both directions |

## Limits

- The share leaves out the last 20 ms of each stall, so 80 ms in every 100 reads as 60%. Shorter stalls are left to the peers' verdict.
- A shard has rates, but no p99. That would take two readings of the clock for each cached read.
- An aggregate that must read a whole table counts as a scan for want of an index. `ledgerline.advice` tells them apart.
- A hot scan is named by its start, which for a range is not all that it reads.
- 400 nodes were tried only on the rules, with made-up reports. The cost to the traffic was not measured on a cluster.
