package advisory

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/activity"
)

// A cable stands between a node and etcd. It can hold the next transaction back, and fail its call.
type cable struct {
	clientv3.KV
	cut       atomic.Bool
	delayNext atomic.Bool
	delayed   clientv3.Txn
	after     atomic.Pointer[func()] // is called after the next transaction
}

type cabledTxn struct {
	clientv3.Txn
	cable *cable
}

func (c *cable) Txn(ctx context.Context) clientv3.Txn { return cabledTxn{c.KV.Txn(ctx), c} }

func (t cabledTxn) If(c ...clientv3.Cmp) clientv3.Txn  { return cabledTxn{t.Txn.If(c...), t.cable} }
func (t cabledTxn) Then(o ...clientv3.Op) clientv3.Txn { return cabledTxn{t.Txn.Then(o...), t.cable} }
func (t cabledTxn) Else(o ...clientv3.Op) clientv3.Txn { return cabledTxn{t.Txn.Else(o...), t.cable} }

func (t cabledTxn) Commit() (*clientv3.TxnResponse, error) {
	if after := t.cable.after.Swap(nil); after != nil {
		defer (*after)()
	}
	if t.cable.delayNext.CompareAndSwap(true, false) {
		t.cable.delayed = t.Txn
	} else if !t.cable.cut.Load() {
		return t.Txn.Commit()
	}
	return nil, errors.New("no answer")
}

type cluster struct {
	*testing.T
	nodes  []*Service
	cables []*cable
	pids   activity.PID
}

func newCluster(t *testing.T, period time.Duration) *cluster {
	t.Parallel()
	c, etcd, now := &cluster{T: t}, controltest.Start(t), clock.Local()
	for range 2 {
		plane := etcd.Join(control.Config{LeasePeriod: period})
		link := &cable{KV: plane.KV}
		node := New(plane, now)
		node.kv = link
		t.Cleanup(node.Close)
		c.nodes, c.cables = append(c.nodes, node), append(c.cables, link)
	}
	return c
}

func (c *cluster) session(node int) (*Session, *atomic.Bool) {
	c.pids++
	ended := new(atomic.Bool)
	return new(c.nodes[node].Session(c.pids, func(*pgerr.Error) { ended.Store(true) })), ended
}

func (c *cluster) lock(s *Session, key int64, mode Mode) {
	c.Helper()
	if _, err := s.Lock(c.Context(), Request{Key: Key{Value: key}, Mode: mode}); err != nil {
		c.Fatal(err)
	}
}

// wait starts a request, and returns once it is in the queue.
func (c *cluster) wait(ctx context.Context, s *Session, key int64, mode Mode) <-chan error {
	done := make(chan error, 1)
	go func() {
		_, err := s.Lock(ctx, Request{Key: Key{Value: key}, Mode: mode})
		done <- err
	}()
	for len(done) == 0 {
		entries, _ := c.nodes[0].List(c.Context())
		for _, entry := range entries {
			if entry.PID == s.pid && len(entry.Blockers) > 0 {
				return done
			}
		}
	}
	return done
}

func (c *cluster) expectNoRecords() {
	c.Helper()
	if reply, err := c.nodes[1].plane.Get(c.Context(), lockPrefix, clientv3.WithPrefix()); err != nil || reply.Count != 0 {
		c.Errorf("records are left: %v, %v", reply, err)
	}
}

// The sessions are of two databases, and their nodes disagree at random whether the cluster has been upgraded.
func TestRandomRequestsNeverShareAnExclusiveLock(t *testing.T) {
	for _, oldest := range []wire.Version{wire.V6, wire.V7} {
		t.Run(fmt.Sprint(oldest), func(t *testing.T) { makeRandomRequests(t, oldest) })
	}
}

func makeRandomRequests(t *testing.T, oldest wire.Version) {
	c := newCluster(t, time.Hour)
	for _, node := range c.nodes {
		node.version = func() wire.Version { return oldest + wire.Version(min(rand.N(4), 1)) }
	}
	keyOf := func(s *Session) Key { return Key{Database: 1 + catalog.TableID((s.pid-1)/5)} }
	var mu sync.Mutex
	held := map[*Session]Mode{}
	note := func(s *Session, mode Mode) {
		mu.Lock()
		defer mu.Unlock()
		held[s] = mode
		for other, theirs := range held {
			if other != s && keyOf(other) == keyOf(s) && min(mode, theirs) > 0 && max(mode, theirs) == Exclusive {
				t.Errorf("session %d has the lock as %v, and session %d as %v", s.pid, mode, other.pid, theirs)
			}
		}
	}
	var running sync.WaitGroup
	for i := range 10 {
		s, _ := c.session(i % 2)
		running.Go(func() {
			var has [Exclusive + 1]Mode
			for range 60 {
				mode := Shared + Mode(rand.N(3)/2)
				if has[mode] != 0 {
					has[mode] = 0
					note(s, max(has[Shared], has[Exclusive]))
					s.Unlock(keyOf(s), mode)
				} else if granted, _ := s.Lock(t.Context(), Request{Key: keyOf(s), Mode: mode, Try: rand.N(2) == 0, Timeout: 20 * time.Millisecond}); granted {
					has[mode] = mode
					note(s, max(has[Shared], has[Exclusive]))
				}
			}
			note(s, 0)
			s.UnlockAll()
		})
	}
	running.Wait()
	c.expectNoRecords()
}

func TestATryToUpgradeNoticesAWaiterThatLeaves(t *testing.T) {
	c := newCluster(t, time.Hour)
	upgrader, _ := c.session(1)
	writer, _ := c.session(0)
	reader, _ := c.session(0)
	c.lock(upgrader, 1, Shared)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c.wait(ctx, writer, 1, Exclusive)
	read := c.wait(t.Context(), reader, 1, Shared)
	c.cables[1].after.Store(new(func() { // the try has read the queue
		cancel()
		<-read
	}))
	if granted, err := upgrader.Lock(t.Context(), Request{Key: Key{Value: 1}, Mode: Exclusive, Try: true}); granted || err != nil {
		t.Errorf("got %t and %v, while another session shares the lock", granted, err)
	}
}

func TestAnUpgradeWaitsForALaterSharerWithoutADeadlock(t *testing.T) {
	c := newCluster(t, time.Hour)
	first, _ := c.session(0)
	second, _ := c.session(1)
	c.lock(first, 1, Shared)
	c.lock(second, 1, Shared)
	upgraded := c.wait(t.Context(), first, 1, Exclusive)
	waits, err := c.nodes[0].recentWaits(t.Context())
	if _, waiting := waits[second.pid]; err != nil || waiting || closesCycle(waits, first.pid, true) {
		t.Errorf("the waits are %v, and %v", waits, err)
	}
	second.UnlockAll()
	if err := <-upgraded; err != nil {
		t.Fatal(err)
	}
}

// The other upgrade is written as a node of format 7 would, and its session never looks for the deadlock.
func TestAnUpgradeEndsADeadlockThatAnOlderNodeMisses(t *testing.T) {
	c := newCluster(t, time.Hour)
	c.nodes[0].version = func() wire.Version { return wire.V7 }
	first, _ := c.session(0)
	second, _ := c.session(1)
	c.lock(first, 1, Shared)
	c.lock(second, 1, Shared)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	upgraded := c.wait(ctx, first, 1, Exclusive)
	if _, err := c.nodes[1].kv.Put(ctx, second.holds[Key{Value: 1}].key, string(upgradeClaim)); err != nil {
		t.Fatal(err)
	}
	if err := <-upgraded; err != ErrDeadlock {
		t.Errorf("the first upgrade gave %v", err)
	}
}

// Each of the three waits in turn is the one that closes the cycle.
func TestASharedRequestPassesAWaiterToBreakACycle(t *testing.T) {
	c := newCluster(t, time.Hour)
	var cycles sync.WaitGroup
	for i, order := range []string{"wsp", "wps", "swp"} {
		shared, other := int64(2*i), int64(2*i+1)
		sharer, _ := c.session(0)
		writer, _ := c.session(1)
		passer, _ := c.session(1)
		c.lock(sharer, shared, Shared)
		c.lock(passer, other, Exclusive)
		c.lock(writer, int64(100+i), Exclusive) // so that it looks for a deadlock too
		for _, who := range order {
			s, key, mode := writer, shared, Exclusive
			switch who {
			case 's':
				s, key = sharer, other
			case 'p':
				s, mode = passer, Shared
			}
			granted := c.wait(t.Context(), s, key, mode)
			cycles.Go(func() {
				if err := <-granted; err != nil {
					t.Errorf("in the order %s, %c got %v", order, who, err)
				}
				s.UnlockAll()
			})
		}
	}
	cycles.Wait()
	c.expectNoRecords()
}

func TestQueue(t *testing.T) {
	c := newCluster(t, time.Hour)
	a, _ := c.session(0)
	b, _ := c.session(1)

	// An upgrade passes a request that waits for the upgrader, and a cancelled request leaves the queue.
	c.lock(a, 1, Shared)
	ctx, cancel := context.WithCancel(t.Context())
	waiting := c.wait(ctx, b, 1, Exclusive)
	c.lock(a, 1, Exclusive)
	cancel()
	if err := <-waiting; !errors.Is(err, context.Canceled) || b.HoldsAny() {
		t.Fatalf("a cancelled wait: %v", err)
	}

	// Of a cycle, only the last to wait gives up.
	c.lock(b, 2, Exclusive)
	first := c.wait(t.Context(), a, 2, Shared)
	if err := <-c.wait(t.Context(), b, 1, Shared); err != ErrDeadlock {
		t.Fatalf("a deadlock: %v", err)
	}
	b.UnlockAll()
	if err := <-first; err != nil {
		t.Fatal(err)
	}
	a.UnlockAll()

	c.nodes[0].slots.Charge(maxNodeLocks)
	if _, err := a.Lock(t.Context(), Request{Mode: Shared}); !pgerr.Is(err, pgerr.OutOfMemory) {
		t.Errorf("a lock beyond the node's limit: %v", err)
	}
	c.expectNoRecords()
}

func TestAWriteThatArrivesLateTakesNoLock(t *testing.T) {
	c := newCluster(t, time.Hour)
	s, _ := c.session(0)
	// A lease without its goroutines, so that the next transaction is certainly the request's.
	l := &lease{Service: c.nodes[0], id: 1, alive: t.Context(), lose: func() {}}
	if err := l.renew(t.Context(), time.Hour); err != nil {
		t.Fatal(err)
	}
	c.nodes[0].lease = l
	c.cables[0].delayNext.Store(true)
	c.lock(s, 1, Exclusive)
	s.UnlockAll()
	if _, err := c.cables[0].delayed.Commit(); err != nil {
		t.Fatal(err)
	}
	c.expectNoRecords()
}

func TestASessionThatIsCutOffEndsBeforeAnotherHasItsLock(t *testing.T) {
	c := newCluster(t, 5*time.Second)
	holder, ended := c.session(0)
	next, _ := c.session(1)
	c.lock(holder, 1, Exclusive)
	c.cables[0].cut.Store(true)
	c.lock(next, 1, Exclusive)
	deadline, err := holder.Deadline(t.Context(), 0)
	if now, _ := c.nodes[1].clock.Now(); err == nil || !ended.Load() || deadline >= now.Earliest {
		t.Errorf("the first holder may commit until %d, at %d: %v", deadline, now.Earliest, err)
	}
}

func TestADeadSessionsJobLockClosesNoCycle(t *testing.T) {
	c := newCluster(t, time.Hour)
	for i, node := range c.nodes { // leases without their goroutines, which would sweep
		node.lease = &lease{Service: node, id: uint64(i), alive: t.Context(), lose: func() {}}
		if err := node.lease.renew(t.Context(), time.Hour); err != nil {
			t.Fatal(err)
		}
	}
	const index = 5
	dead, _ := c.session(0)
	c.lock(dead, 1, Exclusive)
	dead.AwaitsJob(t.Context(), index)
	if _, err := c.nodes[0].kv.Put(t.Context(), leaseKey(0), "1"); err != nil { // it ended long ago
		t.Fatal(err)
	}
	c.lock(new(c.nodes[1].Session(dead.pid, func(*pgerr.Error) {})), 2, Exclusive)

	writer, _ := c.session(1)
	writer.MayHoldRows = func() bool { return true }
	c.nodes[1].RowWaits = func(context.Context) []Wait { return []Wait{{Holder: writer.pid, Index: index}} }
	if _, err := writer.Lock(t.Context(), Request{Key: Key{Value: 2}, Mode: Exclusive, Timeout: 3 * time.Second}); err != errLockTimeout {
		t.Errorf("got %v, want a timeout", err)
	}
}
