# Test the counts of messages and fsyncs, and batch idle Raft traffic by peer

Status: current.

## The problem

Between machines, messages and fsyncs decide the speed (entry 72). A timed test cannot guard against their growth, but
a test of counts can.

We export counters and not the two ratios. One node's statement is another's reply or fsync, so only sums over the
cluster mean anything. Replies were not counted at first, and cost as much as calls. They are now.

Measured on six two-core VMs, with the Tallow traffic:

| Requests a second | Messages per statement | Fsyncs per write |
|---|---|---|
| 4,000 | 3.72 | 3.48 |
| 8,000 | 3.51 | 1.90 |
| about 20,000, the peak, with the buyer index too | 4.06, 4.07 | 0.74, 0.77 |

## What the test found

`test/cost` checks three counts. A read by key is at most one call. A write to one shard is one call and one log
entry. Those passed at once. The third, that an idle cluster's Raft frames grow with its peers and not with its
shards, did not, though a comment said so.

With 192 shards on three nodes, frames a second from each node to each peer:

| | |
|---|---|
| As it was: each renewal of a lease had a frame of its own | 187-215 |
| Renewals leave when the leader's log has synced | 40-121 |
| Renewals wait for the tick | 36-92; on two cores 13-15 |
| Their acknowledgements wait too | 62-119 |
| Heartbeats are no longer urgent | **10-14**; once 50, just after the start |
| That, but with urgent acknowledgements | 17-22; once 45 |

Our first guesses missed the larger cause, and the two-core figure gave it away. A frame that arrived during a tick
flushed the heartbeats made so far, which did the same to the peer.

The price: on an idle cluster a renewal takes up to two ticks, 200 ms, of the second that it has to spare. One that is
late goes at once. Renewals are still log entries by shard, two a second each, but they share frames and fsyncs.
