# Withdraw a prepare when another shard of the commit is unreachable

Status: current; superseded in part by [226](226-block-keys-only-when-nobody-can-know-the-outcome.md).

In [76](076-checker-with-real-power-cuts.md), such a partition stopped all of the checker's writes for 7.6 s of its 9.

## Set-up

Five nodes and 12 shards on one machine, each node in a network namespace. The partition dropped packets silently, etcd's too, for 9 s.
Clients reached every node throughout. The nodes had eight cores to themselves, and shared the disk with other work. All figures were measured.

## Why everything stopped

The stall was easy to reproduce: three partitions, with gaps of 7.1, 7.2 and 7.3 s. In the middle of each, all 15 of the checker's writers were waiting,
those on the larger side too.

A shard has three replicas among the five nodes. For any two nodes, two to five of the twelve shards had both of them, and so their majority on the *smaller* side.
Neither side has all shards. Each writer sends one transaction at a time, soon draws one that needs the other side, and waits up to 10 s for it.
No placement of three replicas avoids that. It would take five.

We had suspected TCP's back-off, the etcd client and the timekeeper. So a probe gave each of 36 rows clients of its own, on the larger side.
The timekeeper and etcd's leader were always on the smaller. Rows on shards with their majority went on taking writes, and rows on the others took none.

## A bug behind it

The probe also updated rows of a table with an index, and read them by key. Those reads need only the row's shard.
They stopped all the same: 218 of 221 rows on healthy shards, for over 3 s.

**Cause.** The update had prepared on the row's shard, and was waiting for that of an index entry. A reader must wait for a prepare.
If the other prepare could not be sent, the gateway tried for 10 s. If it may have arrived, nobody could decide until that shard was back,
since an attempt is committed once all have prepared ([28](028-parallel-commits.md)).

| Option | |
|---|---|
| Give up sooner on a prepare that was not sent | Not enough alone. For 1.2 s after the cut, the connection still looks alive. |
| A record of the decision | A second round for every commit, and the record's shard can be lost too. |
| **Withdraw a prepare** | Chosen, with the first. It costs a healthy commit nothing. |

**Fix.** After a second without a shard's leader, the gateway asks another participant to withdraw its prepare. A leader does so only if it logged the
prepare itself and has given the prepare result to no recovery query. Then nobody but the gateway can have counted that result, and the gateway has
stopped counting it. The abort is logged before anyone hears of it. The gateway waits for the missing leader with no prepare outstanding, and tries
again. If none comes, the client gets 57P03 where it got 40003.

The commit model now has this step: 28,023 states with one attempt. With two it had 10.2 million, none bad; that was run once, and is too slow to keep.
Withdrawing a prepare whose result another node has heard, or counting one that may be withdrawn, misleads the client within six events.

**Why tests missed it.** They judged answers, and whether service came back. None asked what still works while a shard is down.
Now: `TestACommitThatWaitsForOneShardDoesNotBlockAnother`.

## Results

For rows on healthy shards, through the larger side. Each figure is one partition.

| | Before | After |
|---|---|---|
| Longest gap in any row's writes, s | 0.20, 1.36, **3.44**, **3.26**, 1.43, 1.35, 1.75, 1.49, 1.61 | 1.70, 1.38, 1.48, 1.40, 0.28, 1.51, 1.54, 0.16, 0.22, 0.15 |
| Rows whose reads stopped for over 3 s | 218 of 221 | 13 of 227 |

The fix does not touch the table's first row. The 3.44 s came when etcd stalled on the larger side for several seconds, after it had elected a leader,
and the nodes lost the cluster's time. We did not find why, nor the reason for the 3.26 s. The disk was busy with other work. Five more trials with
etcd's log on did not show it.

## What is left

- The 13 rows. A prepare cannot be withdrawn by a leader that inherited it, nor for a gateway on the other side. It then blocks its keys until all its shards can be asked.
  We take these for commits that were in flight at the moment of the cut, on shards that then changed leader. We did not trace them.
- A waiting transaction keeps its row locks.
- The checker's writers still all end up waiting, and rightly so. After the fix its gaps were 7.7, 8.2 and 9.1 s.

[226](226-block-keys-only-when-nobody-can-know-the-outcome.md) has since let a new leader withdraw a prepare, and says what must still block.
