# End three unbounded waits: for an SST set, a stuck move and a wide prepare

Status: current, but [224](224-index-files-are-part-of-their-log-entry.md) replaces the first fix, and [230](230-check-for-a-deadlock-once-and-ask-the-leader.md) finds the late deadlocks early.

The authors of the code had listed three problems as open. We closed them; none had shown in a run.

## A holder that leaves before the SST set is logged

A build's load task counted the replicas that held a build's entries, and then asked the leader to log that ([123](123-throttle-replica-moves.md)).
One could leave in between, and erase its copy. One lost disk would then have stopped the shard for good.

The load now names the holders, and the leader counts them. It does so under the lock that orders its log, and not while a change of
members is on its way. So a removal comes either before the count, or after the entry, where the leaver waits for a majority to have the SST set. The load's second count is gone.

A holder that left, was erased and was moved back, all during one delivery, was still counted until [163](163-follow-member-changes-through-tombstones.md).

## A move that never ends

A shard makes one move at a time. A newcomer that was live and had free disk space, but never caught up, blocked that shard's repair for ever ([121](121-one-elected-balancer.md)).
A cut between it and the leader is enough, or a disk that hangs.

| Option | Against |
|---|---|
| Let a repair start beside the stuck move | No help when the stuck move is the repair |
| A deadline for each move | A large shard at a low `--move-rate` may need any time |
| The leader says how long a learner has made no progress in catching up | A new term starts the count again |

We built the last. Time spent on the first three snapshots does not count. After `--dead-after`, and at least a minute, the balancer treats the
node as if its disk were full, for three times as long. Its moves go elsewhere, or are taken back. The leader's count and the balancer's answer are tested apart; no test of real processes waits the minute.

## A wide prepare that only one shard has left

The participants of a commit take turns at checking on it ([147](147-stagger-recovery-of-wide-commits.md)). If all but the last of 800 heard the outcome, that one
blocked its keys for 10 s, which is also how long a reader waits before it fails. Now a shard where somebody waits checks after a second at most. The commit
that first did this says 50 s. That message assumed a period of one second between checks, but the period is 200 ms.

## Read, and left as they are

- **A deadlock through a long lock queue** is found late. A waiter says whom it waits for only when it comes back, which with 200 ahead of it is after 10 s
  ([132](132-back-off-in-long-lock-queues.md)). The row stands still meanwhile. A shorter timeout is what used up the hot node's CPU, so the cure is to ask the leader who waits, and we did not
  build it.
- **A lock transfer** is bounded by the number of locks, not their bytes.

We found no fault by reading in the lock transfers, the numbering of datagrams, the renewal batcher, the heavy values, the relayed shuffle, the load-based leadership
transfers, or the changes of etcd's members beyond those that [127](127-replace-etcd-members.md) lists. That is reading only: we ran no new test of them.
