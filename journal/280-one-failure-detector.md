# Replace a silent leader after 300 ms, with one failure detector and a read lease that is as short

Status: current.

## The problem

With two of 26 machines failing during a build, p99 of *all* requests was 2.5 s. A client has a pool of connections, and each request that meets a shard without
a leader keeps one. By arithmetic, a pool of 128 at 4,000 requests a second is used up in about half a second. So a failover must take no longer than that.

It took 1.4 to 2.0 s (measured), because four waits ran side by side, and shortening any three would have gained nothing:

| Wait | Was | Is |
|---|---|---|
| Raft's election timeout, for the slowest shard | 1 to 2 s | 0.3 to 0.4 s of silence, or none if the connection breaks |
| A gateway's calls to the failed node, and the probes of its locks and prepares | 1.2 s | the same 0.3 to 0.4 s |
| The old leader's read lease, which holds back the successor's commits | 1 to 1.5 s | 0.3 to 0.4 s |
| A gateway's pause between two searches for the leader | up to 0.2 s | none: a replica holds the question until the election ends |

The clock is not among them. A node's sample lasts 6 s, and another timekeeper took over in 1.9 to 3.5 s (measured).

## Options

| Option | |
|---|---|
| Shorter Raft ticks | More heartbeats for every group, and a shorter random range, so more split votes. Gateways would still wait. Not built. |
| Fail the connection after 300 ms | One stall of that length would end every snapshot and every build task between two nodes. Not built. |
| **Suspect the peer after 300 ms, and fail the connection after 1.2 s as before** | Chosen. Only the calls that a client waits for are given up. Raft's pre-vote makes an election need both followers' suspicion. |
| Carry the read lease in heartbeats, as YugabyteDB does | No log entry for a renewal. But votes would have to report the lease, and a restarted replica would have to assume one: a new safety argument, and a new format. Not built. |
| **Keep the lease in the log, renew it every 100 ms, and count it from the commit** | Chosen. It costs ten small entries a second for each shard in use, and all of a node's share a frame. |

Both limits adapt. A peer that has come back from a silence in the last 15 s is allowed 200 ms more than that silence. A lease lasts three times as long as a recent renewal took, plus the period, up to the old 1.5 s.
The lease used to count only once its entry was applied, which an ingest can delay for longer than the new lease lasts. Renewals no longer wait for a tick, so non-urgent proposals are gone.

## The 3.2 s of journal 116 fit a split vote

[116](116-check-large-commits.md) guessed so, and kept no logs. We cut off the leader of 100 shards in one process, four times, on the old code. Of 400 elections, 28 were split, and those ended after 2.1 to 4.1 s.
All others ended within 1.9 s. Nodes in one process tick together, so separate machines split less often. That one trial cannot be traced any more, but we know no other way to 3.2 s without an error.

A shared failure detector would make that worse, since both followers campaign at the same moment. So they now agree during the pre-vote: the longer log wins, and else the placement's order.
The same experiment then gave no split in 400, and all ended within 0.4 s.

## The 3.3 s of journal 85 are the loss of the cluster's time

A partition lasted 9 s there, and a clock sample lasts 5.75 to 6 s. If no timekeeper is elected in that time, everything stops for the remaining 3.3 s. Our first trials showed the same 3.29 and 3.39 s, with 57P03.
The cause of ours was a bug. A restarted etcd member asks the leader to transfer its leadership, and the leader looked 50 ms later whether its term had ended. But etcd reports the term of the last *applied* entry.
On a busy disk the answer was always no. The member never rejoined, etcd changed its leader about once a second, and the next fault took its majority. The leader now waits for that entry.

We cannot show that etcd stalled for this reason in [85](085-withdraw-a-prepare.md), which is older than that transfer. In seven new partitions of two nodes from three, on a busy machine, the larger side had all roles again after 1.9 to 3.8 s.

## A long lock queue

A paused gateway may have dozens of requests in the queue of a hot row, and waiters far back in a queue ask about the holder only after seconds. With 90 connections on one row, a pause stopped that row for 1.6, 4.3 and 4.3 s.
Now a leader passes over waiters whose gateways it suspects, which alone gave 0.9, 1.0 and 4.1 s. It also probes any holder that has blocked others for 200 ms. With both, six trials gave 0.9 to 1.5 s, of which about 0.8 s is the queue itself.

## Wrong guesses

- The first limit for silence was twice the longest recent one, and counted a slow dial as a silence. After any reconnection a pause then cost 0.85 to 1.3 s.
- We let an unused lease lapse after 2 s, to save syncs. A test that needs an idle shard's watermarks to advance failed, so it is 5 s. It was 10.

## Measured

`bench/stress failover`, with three nodes on five cores of a VM ([raw results](../bench/results/failover.txt)). A gap includes the probe's own 50 ms.

| | Trials | Gap after a kill, s | After a pause or a partition | Of a row that the victim's clients lock too |
|---|--:|---|---|---|
| Old | 10 | 1.67-1.98 | 1.42-1.91 | 1.39-1.96 |
| New | 14 | 0.40-0.45 | 0.44-0.51 | 0.46-0.70 |
| New, with the later changes, on busier hosts | 20 | 0.38-0.45 | 0.43-0.58 | 0.43-0.98 |

Three times the peak caused no change of leader, with the mixed and with the write-only requests.

**The p99 of a short build on few machines is still missed.** On four VMs at 12,000 requests a second, a calm build had a p99 of 39 ms for reads and 63 for writes. With one machine paused it lasted 10 s, and had 319 and 324.
A quarter of the shards stop for 0.4 s, and that is more than 1% of so short a time. No request failed, and the slowest took 0.49 s.

The machine's return delayed requests for up to 0.48 s again. We took that for its fetching the build's files for all its shards at once, and bounded those fetches. But a run without that bound did better (a p99 of 40 ms after the build, against 160), so it is gone again; it was `e1b9595`.
Our next guess is that it gets its leaderships back while its other shards are still catching up.
