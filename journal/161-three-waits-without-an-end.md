# A piece, a move and a prepare that could be left waiting

Their authors had named all three as open. We closed them; none had shown in a run.

## A holder that leaves before the piece is logged

A load counted the replicas that held a build's entries, and then asked the leader to log that ([123](123-moving-under-traffic.md)).
One could leave in between, and erase its copy. One lost disk would then have stopped the shard for good.

The load now names the holders, and the leader counts them. It does so under the lock that orders its log, and not while a change of
members is on its way. So a removal comes either before the count, or after the entry, where the leaver waits for a majority to have the piece. The load's second survey is gone.

A holder that left, was erased and was moved back, all during one delivery, was still counted until [163](163-who-may-vouch.md).

## A move that never ends

A shard makes one move at a time. A newcomer that was live and had room, but never caught up, blocked that shard's repair for ever ([121](121-a-balancer.md)).
A cut between it and the leader is enough, or a disk that hangs.

| Option | Against |
|---|---|
| Let a repair start beside the stuck move | No help when the stuck move is the repair |
| A deadline for each move | A large shard at a low `--move-rate` may need any time |
| The leader says how long a learner has made no headway | A new term starts the count again |

We built the last. Time spent on the first three snapshots does not count. After `--dead-after`, and at least a minute, the balancer treats the
node as if its disk were full, for three times as long. Its moves go elsewhere, or are taken back. The leader's count and the balancer's answer are tested apart; no test of real processes waits the minute.

## A wide prepare that only one shard has left

The participants of a commit take turns at looking into it ([147](147-commits-on-800-shards.md)). If all but the last of 800 heard the outcome, that one
blocked its keys for 10 s, which is also how long a reader waits before it fails. Now a shard where somebody waits looks after a second at most. The commit
that first did this says 50 s. That took the period for a second, and it is 200 ms.

## Read, and left as they are

- **A deadlock through a long line for a lock** is found late. A waiter says whom it waits for only when it comes back, which with 200 ahead of it is after 10 s
  ([132](132-a-hot-row.md)). The row stands still meanwhile. Shorter patience is what ate the hot node, so the cure is to ask the leader who waits, and we did not build it.
- **A bequest of locks** is bounded by their number, not their bytes.

We found no fault by reading in the bequests, the numbering of datagrams, the courier, the heavy values, the relayed shuffle, the loans of leads, or the moves of etcd's seats
beyond those that [127](127-seats-that-move.md) lists. That is reading only: we ran no new test of them.
