// Package replica runs a node's replicas: an etcd/raft group for each shard
// that the node hosts, all on one log, one store and one transport.
//
// A group has no goroutine for Raft itself. Whoever has an event for it (a
// proposer, a connection's reader, the log's writer, the ticker) takes its
// lock, steps Raft, and hands the outcome to the log and the peers' outboxes,
// neither of which blocks. Only applying has a goroutine of its own, because a
// Machine may block.
//
// Invariants:
//
//  1. Votes and acknowledgements, the leader's own included, wait until all
//     that the group wrote before them is durable. Nothing else waits for the
//     disk. So an entry is committed only when a majority has it on disk.
//  2. The store has no log of its own. Each batch carries the index that it
//     applies, and entries are reclaimed only behind a flushed batch.
//  3. Whatever is in the store is committed, so where log and store disagree
//     after a crash, the log starts afresh from the store.
//  4. A replica that cannot prove its disk current takes no part in Raft until
//     its peers have told it what it may have forgotten. See recovery.go.
//
// A shard's lead belongs where the placement says, unless it is lent to a less
// busy peer. See lend.go.
//
// Locks are taken in this order: peer.receiving, Group.mu, and then
// peer.sending or the log's.
package replica
