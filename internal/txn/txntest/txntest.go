// Package txntest gives the tests of upper packages real transactions: real
// shards, logs and stores, on one node inside the test's process.
package txntest

import (
	"testing"

	"ledgerline/internal/clock"
	"ledgerline/internal/control"
	"ledgerline/internal/replica"
	"ledgerline/internal/replica/replicatest"
	"ledgerline/internal/shard"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/txn"
)

// Start starts a node with the given number of shards. It stops with the test.
func Start(t testing.TB, shards int, time *clock.Clock, programs shard.Programs) (db *txn.DB) {
	boot := func(n *replicatest.Node) (func(*replica.Group) (replica.Machine, error), func()) {
		host, err := shard.NewHost(shard.Config{
			Store: n.Store, Transport: n.Transport, Clock: time, Programs: programs, CacheBytes: 1 << 20, ScratchDir: t.TempDir(),
		})
		if err != nil {
			t.Fatal(err)
		}
		db = txn.New(txn.Config{Transport: n.Transport, Clock: time, Shards: oneNode(shards), Host: host})
		return host.NewMachine, control.Spawn(host.Run)
	}
	replicatest.New(t, replicatest.Options{Nodes: 1, Shards: shards, Boot: boot})
	return db
}

// oneNode is the map of so many shards, all on the first node.
type oneNode int

func (n oneNode) Shards() int                             { return int(n) }
func (n oneNode) ShardOf(hash uint64) store.ShardID       { return store.ShardID(hash % uint64(n)) }
func (oneNode) Replicas(store.ShardID) []transport.NodeID { return []transport.NodeID{1} }
