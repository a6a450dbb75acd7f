// Package replica is the multi-Raft layer. It runs an etcd/raft group for each shard that the node hosts,
// all on one write-ahead log, one Pebble store and one transport. Beyond standard Raft, it tolerates a
// node that restarts with an old or empty disk.
//
// A group has no goroutine for Raft itself. Whoever has an event for it (a proposer, a connection's
// reader, the log's writer, the ticker) takes its lock, steps Raft, and passes the output to the log and
// the peers' outboxes, neither of which blocks. Only applying has a goroutine of its own, because the
// state machine (Machine) may block.
//
// Invariants:
//
//  1. Votes and acknowledgements, the leader's own included, wait until all of the group's earlier writes
//     are durable. So an entry commits only when a majority has it on disk.
//  2. Entries are applied in order, and only once committed. The store has no write-ahead log: a checkpoint
//     records the index that is applied, and the Raft log is truncated only behind a flushed checkpoint.
//  3. Everything in the store is committed. So if the log and the store disagree after a crash, the log
//     is reset to continue from the store.
//  4. A replica's term never falls, and it casts one vote in a term. If it cannot prove that its disk is
//     current, it stays out of Raft until a recovery quorum has told it what it may have lost.
//  5. A replica that has an entry in its log has all the data that it needs to apply it.
//  6. A shard's voter record, in etcd, names every node that may vote.
//
// Locks are taken in this order: peer.receiving, Group.mu, and then one of Host.mu, peerSet.adding,
// peer.sending, groupList.mu, callbackQueue.mu and the log's. No goroutine holds the locks of two groups. Host.flush
// runs commit callbacks, so it is called with none of these held.
//
// The files, by subject:
//
//   - The node: host.go (ticks, dispatch), boot.go (startup, disk epochs), peer.go and message.go
//     (batching for each peer), reclaim.go (log truncation), health.go (slow and full disks),
//     quiescence.go (fewer ticks for many groups).
//   - One group: group.go (driving Raft), storage.go (raft.Storage), proposals.go (queued commands),
//     callback.go (commit callbacks), apply.go and batching.go (applying), broken.go (when applying fails), sideload.go (invariant 5),
//     snapshot.go (with package snapstream).
//   - Restart: recovery.go and quorum.go (invariant 4), witness.go and built.go (when two disks go back),
//     shun.go (while a peer stays silent), catchup.go (readiness).
//   - Membership and leadership: election.go (replacing a failed leader), leadership.go (following the
//     placement), voters.go (invariant 6), progress.go (reports to the balancer),
//     removal.go (erasing a replica), lifetime.go (the shards that splits make and end),
//     resign.go (shutdown), loadtransfer.go (with package loadbalance).
package replica
