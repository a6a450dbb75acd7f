package shard

import (
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/kv/replica"
	"ledgerline/internal/kv/replica/replicatest"
	"ledgerline/internal/kv/shard/locktable"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

// A successor that started from the inherited locks would tell the transaction that it still has all of its own.
func TestAChildGrantsNoLockWhileASuccessorWouldStartFromTheInheritedOnes(t *testing.T) {
	var host *Host
	boot := func(n *replicatest.Node) (func(*replica.Group) (replica.Machine, error), func()) {
		var err error
		host, err = NewHost(Config{
			Store: n.Store, Transport: n.Transport, Clock: clock.Local(), CacheBytes: 1 << 20, ScratchDir: t.TempDir(),
			IsChild: func(base.ShardID) bool { return true },
		})
		if err != nil {
			t.Fatal(err)
		}
		return host.NewMachine, async.Spawn(host.Run)
	}
	var l *leader
	replicatest.New(t, replicatest.Options{Nodes: 1, Shards: 1, Boot: boot}).Await("the child has a leader", func() bool {
		host.ifLeader(0, func(found *leader) { l = found })
		return l != nil
	})
	now, err := host.clock.Now()
	if err != nil {
		t.Fatal(err)
	}
	txn, parent := shardapi.ID{Time: now.Latest, Gateway: 1}, locktable.New[shardapi.ID](nil)
	parent.TryAcquire(1, []byte("inherited"), locktable.Request[shardapi.ID]{Txn: txn})
	parent.Confirm(txn)

	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.awaitReadLease(t.Context(), now.Latest); err != nil {
		t.Fatal(err)
	}
	if err := l.activate(t.Context(), &Inheritance{locks: parent.Transfer()}); err != nil {
		t.Fatal(err)
	}
	req := &shardapi.LockRequest{Txn: txn, At: now.Latest, Tenure: shardapi.Tenure{Term: 1}, Locks: []shardapi.Lock{{Key: shardapi.Key{Index: 1, Bytes: []byte("new")}}}}
	if reply, err := l.lock(t.Context(), req); err != nil || len(reply.Locked) != 1 {
		t.Fatalf("the lock got %+v, %v", reply, err)
	}
	// A successor applies the whole log before it leads.
	var inherits bool
	done := make(chan struct{})
	if err := l.propose(l.group.Propose, &command{}, func() { inherits = len(l.transferredLocks) > 0; close(done) }); err != nil {
		t.Fatal(err)
	}
	if err := l.waitUnlocking(t.Context(), done, time.Minute); err != nil || inherits {
		t.Errorf("a successor would have the inherited lock without the new one: %t, %v", inherits, err)
	}
}

func TestAChildInheritsManyDroppedIndexesWithLittleWork(t *testing.T) {
	const dropped = 5000
	s := must(store.OpenOn(vfs.NewMem(), "", 1<<30))
	defer s.Close()
	m := must(loadMachine(&Host{store: s}, nil, 0))
	checkpoint, inherited := s.NewBatch(), new(Inheritance)
	defer checkpoint.Close()
	m.state.filling = true
	former := m.state
	for id := range base.IndexID(dropped) {
		inherited.indexes = append(inherited.indexes, indexTransition{id + 1, indexState{Phase: removed}})
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	check(m.Apply(t.Context(), [][]byte{wire.Marshal(&command{Activation: inherited})}, checkpoint))
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / dropped; len(m.state.indexes) != dropped || len(former.indexes) != 0 || each > 20_000 {
		t.Errorf("it has %d indexes, its former state has %d, and each took %d bytes", len(m.state.indexes), len(former.indexes), each)
	}
}
