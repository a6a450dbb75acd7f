# Wait for space on a full disk, and refuse new data early

Status: current.

A failed write of the Raft log used to end the node. On a full disk that is a crash at every
start, on all replicas at about the same time, and no way to drop anything. The checker's first
runs failed on just this.

**Fail the write, or wait?** The log holds entries of many shards that Raft has already accepted. Failing
them means unwinding Raft. Pebble treats a failed write of its manifest as fatal. But both cope with a slow
write, so a file system wrapper waits for space. A full disk is then a hung disk, and one mechanism
serves both: a node whose log has not moved for a second transfers its leaderships.

Two operations must fail instead of waiting. One is a compaction, whose own output may be what fills the disk.
The other is a sync, since one that failed may have dropped its pages, and a retry could report a false
success.

**Refuse early.** Waiting alone gives clients timeouts and unknown outcomes. So shards refuse writes that add data
while 512 MB, or a quarter of a small disk, is still free. The figure is a guess from the size of the
memtables and the largest commit, not a measurement. Each reply to a heartbeat says whether the sender is full.

**Whose disk counts?** Refusing when any replica is full keeps all three in step, but lets one stray
log file stop every write. We refuse only when no majority has free space. The price is that a full follower
goes on to its last byte, and then needs space from an operator.

**Ballast.** A threshold does not help when another program takes everything at once. Even then a node must
write a little: reads need their leases logged, and DROP writes to etcd. Each node holds 16 MB in an unlinked
file, and closes it when space runs out. With no name, it is not copied with the directory, and a crash frees
it for the next start.

**etcd** calls `Fatal` on a full disk. A hook on its logger turns that into a restart of the node, which
then waits for space and answers 53100.

## What went wrong

- With two of three disks full, the full leaders handed over to the third node. An election needs votes on
  disk, so those shards had no leader, and so no node to answer 53100. An older test, with two disks hung, failed in
  the same way. A leader now hands over only if the disks allow an election.
- With one disk full, a client once got 53100. The leader had counted a follower that it had not heard from
  in the last 0.4 s as having no free space. We did not learn whether that leader was new or the follower late. Now a
  member counts until it has been silent for 2 s of the leader's term.

The tests use the `disk.full` switch, and a real 160 MB tmpfs where they may mount one.

## A real hung disk

We froze one node's ext4 with `fsfreeze`, under 1,000 inserts a second (one run, three nodes, a shared
machine). Its leaderships moved, and no second of another node's clients averaged over 5 ms. But the frozen
node lost its lease.

Its member of etcd still answered the client's check, which needs no disk, and completed no write. The client stayed
with it, and so would any healthy node that had chosen that member. The `disk.hung` switch could not show this,
as it does not reach etcd. Now a call that waits 2 s sends the client to another member.

In a second run, with a freeze of over 20 s, the frozen node's own clients saw no error.
