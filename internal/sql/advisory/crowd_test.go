package advisory

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// A tollGate counts a node's calls to etcd. While it is shut, it holds its transactions back.
type tollGate struct {
	clientv3.KV
	calls, held atomic.Int64
	shut        sync.RWMutex
}

type gatedTxn struct {
	clientv3.Txn
	gate *tollGate
}

func (g *tollGate) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	g.calls.Add(1)
	return g.KV.Get(ctx, key, options...)
}

func (g *tollGate) Txn(ctx context.Context) clientv3.Txn { return gatedTxn{g.KV.Txn(ctx), g} }

func (t gatedTxn) If(c ...clientv3.Cmp) clientv3.Txn  { return gatedTxn{t.Txn.If(c...), t.gate} }
func (t gatedTxn) Then(o ...clientv3.Op) clientv3.Txn { return gatedTxn{t.Txn.Then(o...), t.gate} }
func (t gatedTxn) Else(o ...clientv3.Op) clientv3.Txn { return gatedTxn{t.Txn.Else(o...), t.gate} }

func (t gatedTxn) Commit() (*clientv3.TxnResponse, error) {
	t.gate.calls.Add(1)
	t.gate.held.Add(1)
	t.gate.shut.RLock()
	t.gate.held.Add(-1)
	defer t.gate.shut.RUnlock()
	return t.Txn.Commit()
}

// gated gives a node a gate, and a lease without the goroutines that would call etcd too.
func (c *cluster) gated(node int) (*tollGate, *lease) {
	s := c.nodes[node]
	gate := &tollGate{KV: s.kv}
	s.kv, s.lease = gate, &lease{Service: s, id: uint64(node), alive: c.Context(), lose: func() {}}
	if err := s.lease.renew(c.Context(), time.Hour); err != nil {
		c.Fatal(err)
	}
	gate.calls.Store(0)
	return gate, s.lease
}

func await(done func() bool) {
	for !done() {
		time.Sleep(time.Millisecond)
	}
}

func TestARenewalOutdatesOnlyTheCallsUnderWay(t *testing.T) {
	const crowd = 300
	c := newCluster(t, time.Hour)
	gate, l := c.gated(0)
	gate.shut.Lock()
	var asking sync.WaitGroup
	for key := range int64(crowd) {
		s, _ := c.session(0)
		asking.Go(func() {
			if _, err := s.Lock(t.Context(), Request{Key: Key{Value: key}, Mode: Exclusive}); err != nil {
				t.Error(err)
			}
		})
	}
	await(func() bool { return l.serials.Load() == crowd && gate.held.Load() >= maxCalls })

	// One that has yet to get its turn can give up, and has then written nothing.
	late, _ := c.session(0)
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		await(func() bool { return l.serials.Load() > crowd })
		cancel()
	}()
	if _, err := late.Lock(ctx, Request{Key: Key{Value: -1}, Mode: Exclusive}); !errors.Is(err, context.Canceled) {
		t.Errorf("a cancelled request gave %v", err)
	}

	if _, err := gate.KV.Put(t.Context(), leaseKey(l.id), fmt.Sprint(l.end.Load())); err != nil { // as a renewal does
		t.Fatal(err)
	}
	gate.shut.Unlock()
	asking.Wait()
	if calls := gate.calls.Load(); calls > crowd+maxCalls {
		t.Errorf("%d requests took %d calls", crowd, calls)
	}
}

func TestSharedTriesDoNotFailEachOther(t *testing.T) {
	const crowd = 100
	c := newCluster(t, time.Hour)
	first, _ := c.gated(0)
	second, _ := c.gated(1)
	tryAll := func(want bool) (sessions []*Session) {
		var trying sync.WaitGroup
		for i := range crowd {
			s, _ := c.session(i % 2)
			sessions = append(sessions, s)
			trying.Go(func() {
				if granted, err := s.Lock(t.Context(), Request{Mode: Shared, Try: true}); granted != want || err != nil {
					t.Errorf("a try gave %t and %v", granted, err)
				}
			})
		}
		trying.Wait()
		return sessions
	}
	sharers := tryAll(true)
	if calls := first.calls.Load() + second.calls.Load(); calls > crowd {
		t.Errorf("%d tries took %d calls", crowd, calls)
	}
	writer, _ := c.session(0)
	granted := c.wait(t.Context(), writer, 0, Exclusive)
	tryAll(false)
	for _, s := range sharers {
		s.UnlockAll()
	}
	if err := <-granted; err != nil {
		t.Fatal(err)
	}
	writer.UnlockAll()
	c.expectNoRecords()
}

func TestAnInspectionReadsAllQueuesTogether(t *testing.T) {
	const locks = 100
	c := newCluster(t, time.Hour)
	gate, _ := c.gated(1)
	holder, _ := c.session(0)
	mirrors := map[int64]*mirror{}
	for key := range int64(locks) {
		c.lock(holder, key, Exclusive)
		held := holder.holds[Key{Value: key}].record
		held.changed = 1 // so each mirror is behind
		waiting := record{key: "waiting", created: 1}.claiming(exclusiveClaim)
		mirrors[key] = &mirror{revision: 1, queue: queue{held.claiming(exclusiveClaim), waiting}, waiters: map[string]waiter{waiting.key: {written: 1}}}
	}
	if lags := c.nodes[1].inspect(slices.Collect(maps.Values(mirrors))); len(lags) != locks || gate.calls.Load() != 2 {
		t.Errorf("%d calls found that %d of %d mirrors lag", gate.calls.Load(), len(lags), locks)
	}
}
