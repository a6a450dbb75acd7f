# Transfer row locks with the leadership, and report ready only when caught up

Status: current.

## The problem

Restarting the nodes one after another must fail no request on the others. A clean stop already
released the roles and the schema lease, and tried to hand over the shards. Reading it showed five gaps.

1. Row locks lived in the leader's memory. After any leadership transfer another writer could overtake a transaction that held a lock, and
   got 40001 at its commit.
2. The node tried to transfer each leadership once, for 500 ms. A replica qualifies as successor only after it has been able to lead for a
   second *in this term*. So a leadership that had just arrived, as they do in a rolling restart, was left to an election.
3. A stopping node still said that it could lead, so its peers could transfer leaderships back to it.
4. `/ready` said 200 while the node's replicas were far behind, and before its member of etcd had started.
5. Its own clients were cut off in mid-statement.

## Locks

| Option | |
|---|---|
| Wait for the holders before handing over | A busy shard always has some. New requests for locks would have to wait meanwhile, behind the slowest client. |
| Log every lock | A Raft round for each `UPDATE` in a transaction, to help a rare event. |
| Gateways take their locks again at the new leader | They do not learn of the change until their next call. By then another has the lock. |
| **Log the locks once, at the leadership transfer** | Chosen, and called the lock transfer. The locks travel in the entry that gives up the leader's lease, so there is no new message and no wait. |

These were weighed by argument. The successor has applied that entry before it leads. If the leadership transfer fails, the old leader
must renew its lease before it grants a lock, and that entry cancels the lock transfer. A release that was sent to the old leader is lost,
so the holders of transferred locks are asked every 200 ms whether they still live. This serves every planned leadership transfer, not
only a restart. A lock transfer holds 16,384 locks at most, starting with the transactions that hold the fewest.

## Ready

A follower cannot tell how far behind it is: a heartbeat's commit index is capped at what the follower has. So after a
start each replica asks its leader what that has applied, and asks again until it gets there within half a second of an answer.
Until all have, the node is not ready and accepts no leadership. A replica with no leader for 3 s is not waited for, or one dead
shard would keep a gateway out of service. So `/ready` speaks for this node only. Look at `ledgerline status` before the first stop.

The rule of [12](012-ask-peers-after-a-restart.md) costs nothing here. A clean stop records a clean shutdown with the disk epoch, so the replicas
vote at once. If that record was lost they ask both peers, and the node is not ready until they have answered.

We did not warm any cache. A leader's row cache starts empty after every leadership transfer anyway, and the node's block cache fills
from its reads. What that costs with data far beyond memory was not measured.

## What failed

- `/ready` first waited for etcd's own signal that a member has joined. That came 6 s late in about half of the restarts on a busy machine. By our reading of etcd, the member's first
  proposal is lost, and is repeated only after a timeout. A read through the leader says the same within a second.
- etcd's handler panics on a message that arrives just as its Raft stops. Go recovers that, but it is logged as a crash. We now drop the connection quietly.

## Measured

`TestARollingRestartFailsNothingOnTheOtherNodes`, on loopback, on a busy shared machine, 3,000 rows. Each node has a checked client. Three
more run transactions on twelve contended rows, and one builds and drops indexes without a pause. Two runs of each size:

| | 3 nodes | 6 nodes |
|---|---|---|
| Errors on the other nodes | 0 | 0 |
| Slowest single statement | 16, 15 ms | 16, 16 ms |
| Slowest transaction (second run) | 40 ms | 24 ms |
| From SIGTERM to exit | 0.3-0.8 s | 0.03-0.8 s |
| From start to ready | 0.3-0.5 s | 0.3-1.0 s |

The test switches the shards' election timeout to 30 s. A leadership that is not transferred then fails it, and a slow machine does not.
With the successor made to ignore the lock transfer, it fails with 40001 at both sizes.

`bench/rolling.sh` restarted ten nodes of twelve under 10,000 Tallow requests a second, on 2 million rows ([one run](../bench/results/rolling-restart-12.txt), on loopback).
None of the requests failed. The slowest read took 19 ms and the slowest write 24 ms, against 20 ms in the warm-up. A node stopped in 56-83 ms and was
ready 0.35-0.72 s later. The restarts were over before that run's build began. Nothing here was run on separate machines.
