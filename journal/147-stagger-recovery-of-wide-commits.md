# Stagger recovery checks and bound the parts in flight for commits on many shards

Status: current; [184](184-one-recovery-coordinator.md) replaces who recovers an attempt.

## Symptom

Fifty nodes on 18 cores, 800 shards, and at each node eight connections that COPY 5,000 rows into an indexed table. In 30 s next to nothing committed.
Then the clients left, and the cluster stayed saturated for the 70 s that we watched: 42 million queries for prepare results, 921 changes of leader, 35,000 failed renewals of leases.

## Cause

A shard checks on each prepare that is 200 ms old, five times a second, by asking its gateway. If the gateway does not answer for it, the shard asks every participant.
That is fine for three shards. For 800 it is 4,000 probes a second for each commit, and 640,000 queries once it is suspected. Overload makes commits slow and
gateways silent, so recovery added to the overload that had triggered it. Tests have a dozen shards at most, and missed it.

## What changed

- **Participants take turns.** Sixteen check every 200 ms, the next sixteen every 400, and so on. Any of them finishes the attempt for all. Up to sixteen shards, nothing changes.
- **Recovery of a wide attempt (one on many shards) first asks one other shard,** which as a rule knows. It stops at the first answer that settles the outcome, and a node runs two at most.
- **It does not begin if the outcome has arrived** while the gateway was being asked.
- **A gateway has at most 2,048 parts of wide commits under way.** By count, 400 gateways of eight connections would bring each shard 3,200 attempts. It accepts 2,048, and one
  refusal wastes the other 799 parts. A commit waits for its turn without a lease, and so its index entries are derived twice. We first charged by rows, which would have held back a
  COPY to one shard as well.
- **Once a shard has refused the attempt and asked for a retry, the remaining parts are not sent.**
- **The participants travel as a bitmap,** 100 bytes instead of 1,500. A part had about 1,100 bytes of rows.

One participant as the only recoverer would be cheaper still. But it may never have got its part, and then nobody would check.
This was not enough: each recovery still told every node. Now all check, and one recovers ([184](184-one-recovery-coordinator.md)).

## Measured

The same load of 10 million rows, 2,000 commits, one run each. Others' changes landed between the runs. The raw counters are in [`bench/results/load.txt`](../bench/results/load.txt).

| | Commits | In, s | Queries for prepare results | Changes of leader | MB sent for a commit |
|---|--:|--:|--:|--:|--:|
| Before | 14 | stopped at 30 | 42,000,000 | 921 | |
| All but the third and the last | 1,412 | stopped at 45 | 251,000 | 0 | |
| And the third | 1,151 | stopped at 50 | 207,000 | 0 | 8.6 |
| And the bitmap | 2,000 | 51 | 206,000 | 0 | 3.5 |

The first row is unsure: one node or more did not answer for its counters. The third change cut recoveries from 55,000 to 12,000, and yet that run was slower. We do not know why.

## Left

- Such a COPY costs 88 µs a row, three times what it does when rows are grouped by shard and indexed afterwards ([146](146-one-shard-per-copy.md)).
- A shard that alone misses the outcome of a commit on 800 may hold its keys for 10 s, until its turn. A new leader checks at once, and a shard where somebody waits after a second
  ([161](161-three-unbounded-waits.md)).
- A wide commit still makes one call for each shard, not each node. Comparing its write intent with the others was a fifth of a node's CPU.
- The bound on parts suits two shards or more to a node. With fewer shards than nodes, a shard can still reach its own limit of attempts.
