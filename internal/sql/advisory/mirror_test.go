package advisory

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/cluster/control"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/activity"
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

// The two short forms of a record's blockers are compared with the full one, on random queues.
func TestTheNearestBlockersLeadToAllOthers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		q := make(queue, 1+random.IntN(7))
		for i := range q {
			q[i] = record{pid: activity.PID(i), created: int64(i), changed: int64(i), lock: Key{Database: catalog.TableID(random.IntN(3))}}
			q[i].claim = []claim{sharedClaim, exclusiveClaim, upgradeClaim}[random.IntN(3)]
			if q[i].claim == upgradeClaim {
				q[i].changed += random.Int64N(7)
			}
		}
		for position := range q {
			all, reached := q.blockers(position), q.blockingPIDs(position, true)
			if first, blocked := q.firstBlocker(position); blocked != (len(all) > 0) || blocked && first != all[0] {
				t.Fatalf("in %v, the first blocker of %d is %v", q, position, first)
			}
			for i := 0; i < len(reached); i++ {
				for _, next := range q.blockingPIDs(int(reached[i]), true) {
					if !slices.Contains(reached, next) {
						reached = append(reached, next)
					}
				}
			}
			if slices.ContainsFunc(all, func(r record) bool { return !slices.Contains(reached, r.pid) }) {
				t.Fatalf("in %v, the waits of %d lead only to %v", q, position, reached)
			}
		}
	}
}
