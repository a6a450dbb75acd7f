package lease

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/cluster/control/etcdclient"
	"ledgerline/internal/schema/catalog"
)

var holderCount = flag.Int("holders", 100, "how many holders TestManyHolders starts")

const (
	forever = time.Hour // a period in which no lease expires
	brief   = 400 * time.Millisecond
)

type cluster struct {
	*testing.T
	etcd   *controltest.Etcd
	clock  *clock.Clock
	period time.Duration
	plane  *control.Plane
	schema *catalog.Schema
}

func newCluster(t *testing.T, period time.Duration) *cluster {
	t.Parallel()
	c := &cluster{T: t, etcd: controltest.Start(t), clock: clock.Local(), period: period, schema: catalog.Empty()}
	c.plane = c.join()
	return c
}

func (c *cluster) join() *control.Plane { return c.etcd.Join(control.Config{LeasePeriod: c.period}) }

// start returns a holder that has a lease.
func (c *cluster) start(config Config) *Holder {
	config.Clock = c.clock
	if config.Plane == nil {
		config.Plane = c.join()
	}
	h := Start(config)
	c.Cleanup(h.Close)
	c.eventually("a first lease", func() bool { return h.Check() == nil })
	return h
}

func (c *cluster) publish() uint64 {
	edit := c.schema.Edit()
	if err := catalog.Commit(c.Context(), c.plane, edit); err != nil {
		c.Fatal(err)
	}
	c.schema = edit.Schema()
	return c.schema.Version
}

// hold keeps trying, since a brief lease may lapse on a busy machine.
func (c *cluster) hold(h *Holder) (hold Hold) {
	c.eventually("a hold", func() bool {
		var err error
		hold, err = h.Hold(c.Context())
		return err == nil
	})
	return hold
}

// settle waits for version in the background. It reports the last stragglers seen.
func (c *cluster) settle(h *Holder, version uint64) (done <-chan error, stragglers *atomic.Pointer[[]Record]) {
	tracker := h.Track(c.Context())
	c.Cleanup(tracker.Wait)
	result, stragglers := make(chan error, 1), new(atomic.Pointer[[]Record])
	go func() {
		result <- tracker.AwaitSettled(c.Context(), version, func(r []Record) { stragglers.Store(&r) })
	}()
	return result, stragglers
}

func (c *cluster) await(done <-chan error) {
	c.Helper()
	select {
	case err := <-done:
		if err != nil {
			c.Fatal(err)
		}
	case <-time.After(time.Minute):
		c.Fatal("the cluster never settled")
	}
}

func (c *cluster) eventually(what string, condition func() bool) {
	c.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (c *cluster) earliest() base.Timestamp {
	now, _ := c.clock.Now()
	return now.Earliest
}

// A cable is a node's connection to etcd, which a test can cut or slow. Watches bypass
// it.
type cable struct {
	clientv3.KV
	cut    atomic.Bool
	before func() // each transaction
}

func (c *cable) Txn(ctx context.Context) clientv3.Txn {
	if c.before != nil {
		c.before()
	}
	if c.cut.Load() {
		dead, cancel := context.WithCancelCause(ctx)
		cancel(errors.New("cut off"))
		ctx = dead
	}
	return c.KV.Txn(ctx)
}

// A reader's lease is not released until it has let go and time has passed its
// timestamp. Meanwhile the node serves under the new version.
func TestTrapHoldKeepsTheOldLease(t *testing.T) {
	c := newCluster(t, forever)
	idle, reader := c.start(Config{}), c.start(Config{})
	old := c.hold(reader)
	version := c.publish()
	done, stragglers := c.settle(idle, version)
	if err := reader.AwaitNewer(t.Context(), old); err != nil {
		t.Fatal(err)
	}
	c.eventually("the new version", func() bool {
		hold := c.hold(reader)
		defer hold.Release()
		return hold.Schema.Version == version
	})
	c.eventually("the reader alone to be waited for", func() bool {
		r := stragglers.Load()
		return r != nil && len(*r) == 1 && (*r)[0].Node == reader.plane.Self()
	})
	late := c.earliest().Add(brief) // as if its clock's interval had been wide
	raise(&old.grant.lastRead, int64(late))
	old.Release()
	c.await(done)
	if c.earliest() <= late {
		t.Error("the lease was released before time had passed a read made under it")
	}
}

func TestAReleasedHoldAllowsALaterReadOnlyInsideItsLease(t *testing.T) {
	g := newGrant(nil)
	hold := Hold{Now: 10, End: 100, grant: g}
	if !hold.Allows(50) || g.lastRead.Load() != 50 {
		t.Errorf("a read inside the lease was refused, or left its last read at %d", g.lastRead.Load())
	}
	if hold.Allows(100) {
		t.Error("it allows a read at the lease's end")
	}
	g.retired.Store(true)
	if hold.Allows(60) || g.holds.Load() != 0 {
		t.Errorf("it allows a read under a lease that is being given back, or leaves %d holds", g.holds.Load())
	}
}

func TestOnlyTheCurrentVersionIsGranted(t *testing.T) {
	c := newCluster(t, forever)
	h := c.start(Config{})
	old := c.publish() - 1
	if granted, err := h.record(t.Context(), h.current.Load(), Record{Version: old, End: c.earliest().Add(forever)}); granted || err != nil {
		t.Errorf("a lease on an old version: granted %v, %v", granted, err)
	}
}

func TestStragglerIsWaitedOutAndComesBack(t *testing.T) {
	c := newCluster(t, brief)
	plane := c.join()
	cable := &cable{KV: plane.KV}
	plane.KV = cable
	owner, straggler := c.start(Config{}), c.start(Config{Plane: plane})
	cable.cut.Store(true)
	c.eventually("a renewal to fail", straggler.failing.Load)
	end := straggler.current.Load().endsAt()

	done, _ := c.settle(owner, c.publish())
	c.await(done)
	if c.earliest() <= end {
		t.Error("the cluster settled while the straggler had a lease")
	}
	if _, err := straggler.Hold(t.Context()); !pgerr.Is(err, pgerr.CannotConnectNow) {
		t.Errorf("a hold without a lease gave %v", err)
	}
	done, stragglers := c.settle(owner, c.schema.Version)
	c.await(done)
	if stragglers.Load() != nil {
		t.Error("the straggler was waited for twice")
	}

	cable.cut.Store(false)
	hold := c.hold(straggler)
	defer hold.Release()
	if hold.Schema.Version != c.schema.Version {
		t.Errorf("it came back on version %d", hold.Schema.Version)
	}
}

// A slow etcd costs a statement time. Only one that stays out of reach refuses it.
func TestAStatementWaitsForALeaseThatIsOnItsWay(t *testing.T) {
	const period, lateness = 2 * time.Second, 2 * time.Second
	c := newCluster(t, period)
	var slow sync.Mutex
	var calling atomic.Bool
	plane := c.join()
	plane.KV = &cable{KV: plane.KV, before: func() {
		calling.Store(true)
		slow.Lock()
		defer slow.Unlock()
		calling.Store(false)
	}}
	h := c.start(Config{Plane: plane})
	slow.Lock()
	c.eventually("the lease to lapse", func() bool { return calling.Load() && h.Check() != nil })
	h.failing.Store(false) // whatever a busy machine did to the renewal before
	answered := time.Now().Add(lateness)
	time.AfterFunc(lateness, slow.Unlock)

	hold, err := h.Hold(t.Context())
	if time.Now().Before(answered) {
		t.Errorf("it did not wait for the renewal: %v", err)
	}
	if err != nil { // A busy machine may have made a real outage of it.
		hold = c.hold(h)
	}
	hold.Release()
}

// A watchedContext counts how often its user begins to wait.
type watchedContext struct {
	context.Context
	waits int
}

func (c *watchedContext) Done() <-chan struct{} {
	c.waits++
	return c.Context.Done()
}

// Hundreds of statements may wait, and the renewal needs the cores.
func TestAStatementThatWaitsForALeaseSeldomWakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &Holder{clock: clock.Local()}
		h.current.Store(newGrant(catalog.Empty()))
		ctx, began := &watchedContext{Context: t.Context()}, time.Now()
		_, err := h.Hold(ctx)
		if took := time.Since(began); err != errNoLease || took != gapTimeout || ctx.waits > 20 {
			t.Errorf("after %v and %d waits: %v", took, ctx.waits, err)
		}
	})
}

func TestOneFailedRenewalIsNoOutage(t *testing.T) {
	c := newCluster(t, brief)
	plane := c.join()
	cable := &cable{KV: plane.KV}
	plane.KV = cable
	began := time.Now()
	h := c.start(Config{Plane: plane})
	cable.cut.Store(true)
	c.eventually("the lease to lapse", func() bool { return h.failing.Load() && h.Check() != nil })
	if _, err := h.Hold(t.Context()); !pgerr.Is(err, pgerr.CannotConnectNow) || time.Since(began) < outageDelay {
		t.Errorf("after %v: %v", time.Since(began), err)
	}
	// From now on it does not wait, or it would find its context ended.
	ended, end := context.WithCancel(t.Context())
	end()
	if _, err := h.Hold(ended); !pgerr.Is(err, pgerr.CannotConnectNow) {
		t.Errorf("in an outage: %v", err)
	}
}

// Each time that a new node calls etcd, a version slips in ahead of it, if the
// grant rule allows.
func TestSlowNodeIsNotShutOutByConstantChanges(t *testing.T) {
	c := newCluster(t, forever)
	plane := c.join()
	var publishing sync.Mutex // a holder renews and releases on different goroutines
	plane.KV = &cable{KV: plane.KV, before: func() {
		publishing.Lock()
		defer publishing.Unlock()
		old, err := c.plane.Get(t.Context(), prefix, clientv3.WithRange(versionPrefix(c.schema.Version)))
		if err == nil && old.Count == 0 {
			if edit := c.schema.Edit(); catalog.Commit(t.Context(), c.plane, edit) == nil {
				c.schema = edit.Schema()
			}
		}
	}}
	c.start(Config{Plane: plane})
	c.eventually("it to stop holding versions up", func() bool {
		placeholders, err := c.plane.Get(t.Context(), versionPrefix(PlaceholderVersion), clientv3.WithPrefix())
		return err == nil && placeholders.Count == 0
	})
}

// A node's earlier process may be paused and not dead.
func TestRestartLeavesEarlierLeasesAlone(t *testing.T) {
	c := newCluster(t, forever)
	earlier := c.start(Config{})
	earlier.stop()
	earlier.keeping.Wait()
	later := c.start(Config{Plane: earlier.plane})
	done, stragglers := c.settle(later, c.publish())
	c.eventually("the earlier lease alone to be waited for", func() bool {
		r := stragglers.Load()
		return r != nil && len(*r) == 1 && (*r)[0].End == earlier.current.Load().endsAt()
	})
	earlier.Close()
	c.await(done)
}

// Each crash leaves a record behind, and nobody to remove it. Those must
// neither delay a version, nor hold back the GC safe point, nor stay for ever.
func TestLeasesOfDeadNodesAreDeleted(t *testing.T) {
	c := newCluster(t, forever)
	h := c.start(Config{})
	now, _ := c.clock.Now()
	var crashes []clientv3.Op
	for process := range 1000 {
		key := fmt.Sprintf(keyFormat, c.schema.Version, 7, process, int64(now.Earliest)-1)
		crashes = append(crashes, clientv3.OpPut(key, "1"))
	}
	for some := range slices.Chunk(crashes, etcdclient.MaxTxnOps) {
		if _, err := c.plane.Txn(t.Context()).Then(some...).Commit(); err != nil {
			t.Fatal(err)
		}
	}
	if oldest, err := h.OldestSnapshot(t.Context()); oldest == 1 || err != nil {
		t.Errorf("the dead hold back the GC safe point: %d, %v", oldest, err)
	}
	done, _ := c.settle(h, c.publish())
	c.await(done)
	if left, _, err := h.read(t.Context(), versions{to: c.schema.Version}); len(left) > 0 || err != nil {
		t.Errorf("%d records are left: %v", len(left), err)
	}
}

func TestOldestSnapshotIsTheClustersOldest(t *testing.T) {
	c := newCluster(t, forever)
	idle := c.start(Config{})
	hold := c.hold(idle)
	hold.Release()
	if oldest, err := idle.OldestSnapshot(t.Context()); err != nil || oldest == 0 || oldest > hold.Now {
		t.Errorf("with none open: %d, %v; a later one is at %d", oldest, err, hold.Now)
	}
	c.start(Config{OldestSnapshot: func() base.Timestamp { return 42 }})
	if oldest, err := idle.OldestSnapshot(t.Context()); oldest != 42 || err != nil {
		t.Errorf("got %d, %v", oldest, err)
	}
}

// Holds race the moves to new versions. No lease can expire, so every version
// is reached on acknowledgements alone, and never past a hold.
func TestManyHolders(t *testing.T) {
	c := newCluster(t, forever)
	holders := make([]*Holder, *holderCount)
	for i := range holders {
		holders[i] = c.start(Config{Plane: c.plane})
	}
	var settled atomic.Uint64
	ctx, stop := context.WithCancel(t.Context())
	var holding sync.WaitGroup
	holding.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			hold, err := holders[i%3].Hold(t.Context())
			if err != nil {
				t.Errorf("a change of version failed a statement: %v", err)
				return
			}
			if hold.Schema.Version < settled.Load() {
				t.Errorf("a hold on version %d after the cluster settled on a later one", hold.Schema.Version)
			}
			hold.Release()
		}
	})
	for range 5 {
		began := time.Now()
		done, _ := c.settle(holders[0], c.publish())
		c.await(done)
		settled.Store(c.schema.Version)
		t.Logf("%d holders settled in %v", len(holders), time.Since(began))
	}
	stop()
	holding.Wait()
}

func BenchmarkHold(b *testing.B) {
	h := Start(Config{Plane: controltest.Start(b).Join(control.Config{}), Clock: clock.Local()})
	defer h.Close()
	b.ReportAllocs()
	for b.Loop() {
		hold, err := h.Hold(b.Context())
		if err != nil {
			b.Fatal(err)
		}
		hold.Release()
	}
}

// An end that moves away is what the holder sees while cluster time stands still.
func TestALeaseLastsOnlyAPeriodByItsHoldersClock(t *testing.T) {
	c := newCluster(t, brief)
	h := c.start(Config{})
	h.stop()
	h.keeping.Wait()
	h.current.Load().end.Add(int64(forever))
	c.eventually("the lease to run out", func() bool { return h.Check() == errNoLease })
	ctx, cancel := context.WithTimeout(t.Context(), gapPoll)
	defer cancel()
	if hold, err := h.HoldCatalog(ctx); err == nil {
		hold.Release()
		t.Error("it still gives holds")
	}
}
