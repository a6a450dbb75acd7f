// Package txntest gives the tests of upper packages real transactions: real
// shards, logs and stores, on one node inside the test's process.
package txntest

import (
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/kv/replica"
	"ledgerline/internal/kv/replica/replicatest"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/kv/txn"
)

// Start starts a node with the given number of shards. It stops with the test.
func Start(t testing.TB, shards int, time *clock.Clock, pushdowns shard.Pushdowns) (db *txn.DB) {
	boot := func(n *replicatest.Node) (func(*replica.Group) (replica.Machine, error), func()) {
		host, err := shard.NewHost(shard.Config{
			Store: n.Store, Transport: n.Transport, Clock: time, Pushdowns: pushdowns, CacheBytes: 1 << 20, ScratchDir: t.TempDir(),
		})
		if err != nil {
			t.Fatal(err)
		}
		db = txn.New(txn.Config{Transport: n.Transport, Clock: time, Shards: oneNode{hashspace.Even(shards)}, Host: host})
		return host.NewMachine, async.Spawn(host.Run)
	}
	replicatest.New(t, replicatest.Options{Nodes: 1, Shards: shards, Boot: boot})
	return db
}

// oneNode is the map of so many shards, all on the first node.
type oneNode struct{ layout *hashspace.Layout }

func (n oneNode) Layout() *hashspace.Layout { return n.layout }
func (n oneNode) ShardOf(hash uint64) base.ShardID {
	return base.ShardID(hash % uint64(n.layout.Founded()))
}
func (oneNode) Replicas(base.ShardID) []base.NodeID { return []base.NodeID{1} }
