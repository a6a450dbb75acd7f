package advisory

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/cluster/control"
)

// A meter counts the keys that a node reads from etcd, by its transactions and its watches.
type meter struct {
	clientv3.KV
	keys *atomic.Int64
}

type meteredTxn struct {
	clientv3.Txn
	keys *atomic.Int64
}

func (m meter) Txn(ctx context.Context) clientv3.Txn { return meteredTxn{m.KV.Txn(ctx), m.keys} }

func (t meteredTxn) If(c ...clientv3.Cmp) clientv3.Txn  { return meteredTxn{t.Txn.If(c...), t.keys} }
func (t meteredTxn) Then(o ...clientv3.Op) clientv3.Txn { return meteredTxn{t.Txn.Then(o...), t.keys} }
func (t meteredTxn) Else(o ...clientv3.Op) clientv3.Txn { return meteredTxn{t.Txn.Else(o...), t.keys} }

func (t meteredTxn) Commit() (*clientv3.TxnResponse, error) {
	reply, err := t.Txn.Commit()
	if err == nil {
		for _, response := range reply.Responses {
			for _, inner := range append(response.GetResponseTxn().GetResponses(), response) {
				t.keys.Add(int64(len(inner.GetResponseRange().GetKvs())))
			}
		}
	}
	return reply, err
}

func TestACrowdTakesALockInTurnAndReadsLittle(t *testing.T) {
	const crowd = 300
	c, keys := newCluster(t, time.Hour), new(atomic.Int64)
	for _, node := range c.nodes {
		node.kv = meter{node.kv, keys}
		node.watch = func(ctx context.Context, prefix string, apply func(control.Update)) {
			node.plane.Watch(ctx, prefix, func(update control.Update) {
				keys.Add(int64(len(update.Changes)))
				apply(update)
			})
		}
	}
	first, _ := c.session(0)
	c.lock(first, 1, Exclusive)
	var holders, served atomic.Int32
	holders.Store(1)
	var waiting sync.WaitGroup
	for i := range crowd {
		s, _ := c.session(i % 2)
		waiting.Go(func() {
			if _, err := s.Lock(t.Context(), Request{Key: Key{Value: 1}, Mode: Exclusive}); err != nil || holders.Add(1) != 1 {
				t.Errorf("%v, with %d holders", err, holders.Load())
			}
			served.Add(1)
			holders.Add(-1)
			s.UnlockAll()
		})
	}
	for queued := int64(0); queued <= crowd && !t.Failed(); time.Sleep(10 * time.Millisecond) {
		if reply, err := c.nodes[0].plane.Get(t.Context(), lockPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly()); err == nil {
			queued = reply.Count
		}
	}
	holders.Add(-1)
	first.UnlockAll()
	waiting.Wait()
	if served.Load() != crowd || keys.Load() > 2*shortQueue*crowd { // a reading of the queue by each would be 45,000
		t.Errorf("%d sessions were served, and their nodes read %d keys", served.Load(), keys.Load())
	}
	c.expectNoRecords()
}

func TestAWaiterGetsItsLockAlthoughTheWatchStalls(t *testing.T) {
	c, loaded := newCluster(t, time.Hour), make(chan struct{})
	var watches atomic.Int32
	c.nodes[1].watch = func(ctx context.Context, prefix string, apply func(control.Update)) {
		stalls := watches.Add(1) == 1
		c.nodes[1].plane.Watch(ctx, prefix, func(update control.Update) {
			apply(update)
			if stalls {
				stalls = false
				close(loaded)
				<-ctx.Done()
			}
		})
	}
	holder, _ := c.session(0)
	waiter, _ := c.session(1)
	c.lock(holder, 1, Exclusive)
	granted := c.wait(t.Context(), waiter, 1, Exclusive)
	<-loaded
	holder.UnlockAll()
	if err := <-granted; err != nil {
		t.Fatal(err)
	}
}
