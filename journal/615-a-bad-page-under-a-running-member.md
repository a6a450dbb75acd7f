# A bad page under a running member of etcd restarts its node

Status: current; [1072](1072-a-crash-in-etcd-restarts-the-node.md) closes what remained.

## How it showed

An independent check changed the type of the root page in a running member's database file. The process ended with a panic, and stayed down.

## The cause

bbolt panics at a bad page. etcd recovers from that while it applies entries, and we then restart the node in place, which replaces the file ([238](238-start-etcd-from-a-checksummed-checkpoint.md)).
But etcd commits from a goroutine of its own, and reads in gRPC's.

## The fix

etcd's periodic commit is switched off, and we make the same commit at the same interval. That, clients' calls, checkpoints and defragmentation now recover from a panic or a fault, and fail the member.
`TestTrapABadPageFailsARunningMemberAndNotItsProcess` shows it. We know of no cost, and have not measured one.

## What remains

The process still ends if a damaged offset causes a fault of memory while etcd applies an entry, or if the first to meet the page is a watcher that is catching up, or etcd's check of its storage version, which runs every few seconds.
All of these happen in etcd's own goroutines.
Nothing is lost, and a supervisor such as systemd starts the node again. `TestKnownBugABadPageInEtcdEndsARunningNode` shows it. These were weighed by argument:

| Option | Against |
|---|---|
| Wrap etcd's backend | etcd creates it itself, and has no hook. It takes a fork of etcd or bbolt. |
| Run the node under a parent that starts it again | The process that an operator signals, limits and measures would no longer be the node. |
| Run the member in a child process | Sound, but the member shares the node's port and is called directly in many places. |
| Keep the file in memory | etcd opens and renames it by its path, so that takes a tmpfs, which 238 rejected. |
