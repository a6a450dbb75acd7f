# Slow a bulk load down by a follower's distance in the node's whole log

Status: current.

## The problem

Since [148](148-wait-for-a-slow-network.md), a large commit waited up to a second while a follower lacked more than 8 MB of its shard. Yet loads on many machines still cost snapshots. Reading the code gave three reasons:

- A node's groups share one log, which keeps as little as 96 MB. With 90 groups on a node, a follower is out of that log long before it lacks 8 MB of any one.
- A follower counted only while it answered heartbeats within 400 ms. Those queue behind the entries, so the slowest followers did not count.
- A wait of one second bounds nothing if there are many connections: each still sends a batch every second.

## The decision

The lag is now the distance from the follower's next entry to the end of the node's log, as a fraction of what the log is sure to keep. A large commit waits for that fraction of 8 s.
So the load settles at the slowest follower's speed, with a lag that depends on the number of connections. A follower counts unless it has acknowledged nothing new for 5 s.
While one that counts is lagging, the log keeps its maximum of 512 MB, since the commits that are under way overshoot.

Waiting without a limit would be simpler, but one very slow disk would then stop every load. Small commits never wait, as before.

## Measured

Three nodes and 90 shards on four cores, 3 million rows over 48 connections, with one node stopped for 120 ms of every 135. One run each ([raw results](../bench/results/failover.txt)).

| | Snapshots | Batches refused | Seconds |
|---|--:|--:|--:|
| The old code, in which the slow node also kept its leaderships | 2 | 17, with 57P03 | 34.6 |
| Our first version, which ignored a suspected follower | 90 | 0 | 8.2 |
| Waiting for that too | 90 | 0 | 7.5 |
| And keeping the log for it | 0 | 0 | 18.8 |

The second row was a wrong guess twice over. A swamped follower *is* suspected. And a trace showed that the load wrote 130 MB before the first commits began to wait, which was more than the log kept.

Four VMs then loaded 12 million rows into 120 shards, while one of them had two cores of its eight. The third row's code sent that machine 27 snapshots (no raw results were kept). The final code sent none and refused no batch, in two runs. The first took 25 s in place of 19, and changed no leader. In the second, 16 shards did change their leader.

## This wait is not why a very large commit fails to end

`TestABuildNeitherDelaysNorRefusesAWrite` failed four times out of four under the race detector, on a busy machine: its commit of 26 MB beside a build did not end in two minutes, where the control took 12 to 30 s. It passes without the race detector.
We first blamed wrong suspicions. A more cautious failure detector removed nearly all of them, and the test still failed. We then blamed this wait, cut it to 1 s, and the test still failed. Neither change was kept.
Followers were sent snapshots meanwhile, which suggests that the commit is logged again and again. The next step is to log why each attempt ends.
On a quiet machine, with the race detector and only that experiment, the test passed once: the commit took 20 s, and its control 2.7. [390](390-large-commits-stall-nodes.md) has the causes.
