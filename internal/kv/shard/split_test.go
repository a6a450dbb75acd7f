package shard

import (
	"encoding/binary"
	"testing"

	"ledgerline/internal/base/async"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/kv/replica"
	"ledgerline/internal/kv/replica/replicatest"
	"ledgerline/internal/kv/shard/locktable"
	"ledgerline/internal/kv/shardapi"
)

func TestAParentIsNotSealedWithMoreLocksThanItCanHandOn(t *testing.T) {
	var host *Host
	boot := func(n *replicatest.Node) (func(*replica.Group) (replica.Machine, error), func()) {
		var err error
		host, err = NewHost(Config{Store: n.Store, Transport: n.Transport, Clock: clock.Local(), CacheBytes: 1 << 20, ScratchDir: t.TempDir()})
		if err != nil {
			t.Fatal(err)
		}
		return host.NewMachine, async.Spawn(host.Run)
	}
	cluster := replicatest.New(t, replicatest.Options{Nodes: 1, Shards: 1, Boot: boot})
	var parent *Parent
	open := func() (err error) {
		if parent, err = host.OpenParent(t.Context(), 0); err != nil {
			return err
		}
		return parent.Begin(t.Context(), 1)
	}
	cluster.Await("the split has begun", func() bool { return open() == nil })
	txn := shardapi.ID{Time: 1, Gateway: 1}
	lockTenMegabytes := func(l *leader) {
		for i := range uint32(10 << 10) {
			l.locks.TryAcquire(1, binary.BigEndian.AppendUint32(make([]byte, 1<<10), i), locktable.Request[shardapi.ID]{Txn: txn})
		}
		l.locks.Confirm(txn)
	}

	host.ifLeader(0, lockTenMegabytes)
	if err := parent.Seal(t.Context()); err == nil || parent.MayBeSealed() {
		t.Fatalf("the seal got %v", err)
	}
	host.Release(host.transport.Self(), 0, txn)
	cluster.Await("the parent is sealed", func() bool { return open() == nil && parent.Seal(t.Context()) == nil })

	// Requests that were under way at the seal may still add locks.
	host.ifLeader(0, lockTenMegabytes)
	if inherited, err := parent.Inheritance(); err != nil || !locktable.New(inherited.locks).HasConfirmed(txn) {
		t.Errorf("the children lack the transaction's locks: %v", err)
	}
}
