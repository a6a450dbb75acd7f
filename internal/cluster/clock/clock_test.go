package clock

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/rawtime"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/net/transport/transporttest"
)

// A cluster is three real clocks, each of whose readings is checked against
// all that were made before it.
type cluster struct {
	t       *testing.T
	network *transporttest.Network
	planes  []*control.Plane
	clocks  [3]*Clock
	stops   [3]func()

	suspensions [3]atomic.Uint64

	passed, highest base.Timestamp
}

func startCluster(t *testing.T) *cluster {
	t.Parallel()
	c := &cluster{t: t, network: transporttest.NewNetwork(t), planes: controltest.Start(t).Found(3, control.Config{})}
	c.start(0)
	c.await(0, 1) // so node 1 is the timekeeper
	c.start(1)
	c.start(2)
	c.await(1, 1)
	c.await(2, 1)
	c.awaitConfirmed(0) // as /ready would: until all are members, one restart counts as that of a majority
	return c
}

func (c *cluster) start(i int) {
	t := c.network.Start(c.planes[i].Self())
	clock, err := open(c.t.Context(), c.planes[i], t, new(testFleet), func(bool) uint64 { return c.suspensions[i].Load() })
	if err != nil {
		c.t.Fatal(err)
	}
	c.clocks[i] = clock
	stop := async.Spawn(c.clocks[i].Run)
	c.stops[i] = func() { stop(); t.Close() }
	c.t.Cleanup(stop)
}

// await reads all clocks until node i has its time from at least the given term.
func (c *cluster) await(i int, term uint64) Interval {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		reached := c.term(i) >= term
		for j, clock := range c.clocks {
			if clock == nil {
				continue
			}
			now, err := clock.Now()
			if err != nil {
				continue
			}
			if now.Latest < c.passed {
				c.t.Fatalf("node %d is %v behind a time that has passed", j+1, c.passed.Sub(now.Latest))
			}
			c.passed, c.highest = max(c.passed, now.Earliest), max(c.highest, now.Latest)
			if j == i && reached {
				return now
			}
		}
	}
	c.t.Fatalf("node %d has no time from term %d", i+1, term)
	return Interval{}
}

func (c *cluster) term(i int) uint64 { return c.clocks[i].follower.Load().sample.term }

// A deposed timekeeper must not go on answering. Here it is cut off only from etcd, so the other
// nodes can still probe it.
func TestTrapDeposedTimekeeperIsReplaced(t *testing.T) {
	c := startCluster(t)
	next := c.term(0) + 1
	c.planes[0].Close()
	c.await(1, next)
	c.await(2, next)
	if r, _ := c.clocks[0].answerProbe(t.Context(), 2, nil); r.term != 0 {
		t.Errorf("the deposed timekeeper answered %v", r)
	}
}

// It still reaches etcd, and so could renew its term for ever.
func TestATimekeeperThatNoNodeReachesIsReplaced(t *testing.T) {
	c := startCluster(t)
	next := c.term(0) + 1
	c.network.Isolate(1, true)
	c.await(1, next)
	c.await(2, next)
}

func TestANodeWithoutEtcdRemembersTheTimekeeper(t *testing.T) {
	c := startCluster(t)
	c.planes[2].Close()
	if found := c.clocks[2].findTimekeeper(t.Context(), 1, minProbeInterval); found != 1 {
		t.Errorf("it would probe node %d", found)
	}
}

func TestRestartedNodeTakesTheTimeOfAnother(t *testing.T) {
	c := startCluster(t)
	next := c.term(0) + 1
	// Only node 1 will be able to win, and it will have forgotten the time.
	c.planes[1].Close()
	c.planes[2].Close()
	c.stops[0]()
	c.start(0)
	c.await(0, next)
}

func TestColdStartBeginsAboveEveryTimestamp(t *testing.T) {
	c := startCluster(t)
	for range 2 { // the second time, the wall clock is behind
		next, before := c.term(0)+1, c.highest
		for i := range c.clocks {
			c.stops[i]()
			c.clocks[i] = nil
		}
		for i := range c.clocks {
			c.start(i)
		}
		if now := c.await(0, next); now.Earliest <= before {
			t.Fatalf("began %v too early", before.Sub(now.Earliest))
		}
	}
}

func TestColdStartWaitsOutANodeItCannotAsk(t *testing.T) {
	c := startCluster(t)
	next := c.term(0) + 1
	c.network.Isolate(3, true)
	c.planes[2].Close()
	c.stops[1]()
	c.stops[0]()
	c.clocks[1] = nil
	c.start(0)
	c.await(0, next)
	if now, err := c.clocks[2].Now(); err != ErrNoTime {
		t.Errorf("the isolated node still has the time %v", now)
	}
}

// The only node that has a sample has just woken, from a freeze of all its clocks.
func TestANewTimekeeperTakesNoTimeFromAFrozenNode(t *testing.T) {
	c := startCluster(t)
	next, frozen := c.term(0)+1, c.clocks[2]
	c.planes[2].Close()
	c.stops[1]()
	c.stops[0]()
	c.clocks[1], c.clocks[2] = nil, nil
	frozen.mu.Lock()
	woken := *frozen.follower.Load()
	woken.sample.Interval = Interval{woken.sample.Earliest.Add(-time.Minute), woken.sample.Latest.Add(-time.Minute)}
	frozen.follower.Store(&woken)
	frozen.mu.Unlock()
	c.start(0)
	c.await(0, next)
}

// A node hears of a time that is an hour ahead, as one does that wakes from a freeze. Its probes tell the timekeeper.
func TestAContradictedTimekeeperStepsForward(t *testing.T) {
	c := startCluster(t)
	ahead := c.await(0, 1).Latest.Add(time.Hour)
	c.clocks[1].ObserveTimestamp(int64(ahead))
	if now, err := c.clocks[1].Now(); err != nil || now.Latest < ahead {
		t.Fatalf("Latest is %v behind a message: %v", ahead.Sub(now.Latest), err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := c.clocks[2].WaitPast(ctx, ahead.Add(time.Millisecond)); err != nil {
		t.Fatal(err)
	}
	if limit, err := c.clocks[2].loadLimit(ctx); err != nil || limit <= ahead {
		t.Errorf("the timestamp limit is %v behind: %v", ahead.Sub(limit), err)
	}
}

func TestASuspendedNodeForgetsTheTime(t *testing.T) {
	c := startCluster(t)
	c.network.Isolate(3, true)
	c.suspensions[2].Add(1)
	if r, _ := c.clocks[2].answerIntervalRequest(t.Context(), 1, &intervalRequest{}); r.term != 0 {
		t.Errorf("it gave a new timekeeper the interval %v", r)
	}
	if now, err := c.clocks[2].Now(); err != ErrNoTime {
		t.Errorf("it still has the time %v", now)
	}
	c.network.Isolate(3, false)
	c.await(2, 1)
}

// The raw clocks go on here, so this is also what a jump of the wall clock does.
func TestASuspendedTimekeeperResigns(t *testing.T) {
	c := startCluster(t)
	var before [3]uint64
	for i, clock := range c.clocks {
		r, _ := clock.answerProbe(t.Context(), 2, nil)
		before[i] = r.term
		c.suspensions[i].Add(1)
	}
	for i, clock := range c.clocks {
		if r, _ := clock.answerProbe(t.Context(), 2, nil); r.term != 0 && r.term == before[i] {
			t.Errorf("the timekeeper went on with term %d", r.term)
		}
	}
	for i := range c.clocks {
		c.await(i, max(before[0], before[1], before[2])+1)
	}
}

func TestWaitPast(t *testing.T) {
	clock := Local()
	var early atomic.Int32
	done := make(chan struct{})
	for i := range 40 { // more at once than there are kernel timers
		go func() {
			start, _ := clock.Now()
			target := start.Latest.Add(time.Duration(i) * 100 * time.Microsecond)
			err := clock.WaitPast(t.Context(), target)
			if now, _ := clock.Now(); err != nil || now.Earliest <= target {
				early.Add(1)
			}
			done <- struct{}{}
		}()
	}
	for range 40 {
		<-done
	}
	if early.Load() > 0 {
		t.Errorf("%d waits ended early", early.Load())
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if err := clock.WaitPast(ctx, 1<<63-1); err != context.DeadlineExceeded {
		t.Errorf("got %v", err)
	}
}

func TestWaitPastGivesUpOnANodeWithoutTime(t *testing.T) {
	t.Parallel()
	clock := &Clock{plane: new(control.Plane), suspensions: func(bool) uint64 { return 0 }}
	clock.follower.Store(&follower{})
	ctx, cancel := context.WithTimeout(t.Context(), 30*noTimeTimeout)
	defer cancel()
	if err := clock.WaitPast(ctx, 1); err != ErrNoTime {
		t.Errorf("got %v", err)
	}
}

func BenchmarkNow(b *testing.B) {
	clock := Local()
	for b.Loop() {
		clock.Now()
	}
}

func BenchmarkWaitPast200Microseconds(b *testing.B) {
	clock := Local()
	for b.Loop() {
		now, _ := clock.Now()
		clock.WaitPast(b.Context(), now.Latest.Add(200*time.Microsecond))
	}
}

// While the timekeeper is descheduled in a probe, other nodes' messages go on telling it the time.
func TestAStalledTimekeeperDoesNotStepTheTime(t *testing.T) {
	k := newTimekeeper(1, Interval{1, 1}, rawtime.Now())
	c := new(Clock)
	campaign, won := context.WithCancel(t.Context())
	defer won()
	controltest.Start(t).Found(1, control.Config{})[0].Lead(campaign, Role, func(_ context.Context, term control.Term) {
		c.timekeeperTerm = &timekeeperTerm{timekeeper: k, term: term}
		won()
	})
	c.suspensions = func(bool) uint64 {
		time.Sleep(time.Millisecond)
		c.reached.raise(k.time(rawtime.Now()))
		return 0
	}
	c.readAsTimekeeper()
	if step := c.timekeeperTerm.time(0).Sub(k.time(0)); step != 0 {
		t.Errorf("the time stepped by %v", step)
	}
}

// Cluster time is an hour ahead of the wall clock, and the node last heard of it a minute ago.
func TestAColdStartCountsTheTimeSinceItsLastSample(t *testing.T) {
	c := startCluster(t)
	successor, heard := c.clocks[0], c.await(0, 1).Latest.Add(time.Hour)
	c.stops[0]()
	c.clocks[0] = nil
	last := *successor.follower.Load()
	then := rawtime.Now().Add(-time.Minute)
	last.sample = newSample(reading{Interval{heard, heard}, 1}, then, then)
	successor.follower.Store(&last)
	keeper, _, err := successor.takeOver(t.Context(), 2, 0)
	if passed := keeper.time(rawtime.Now()).Sub(heard); err != nil || passed < atLeast(time.Minute) {
		t.Errorf("%v have passed: %v", passed, err)
	}
}

// None of these clocks runs, so the successor has never had a sample.
func TestAColdStartCountsTheTimeSinceAnotherNodesLastSample(t *testing.T) {
	t.Parallel()
	network := transporttest.NewNetwork(t)
	var clocks []*Clock
	for _, plane := range controltest.Start(t).Found(2, control.Config{}) {
		clock, err := open(t.Context(), plane, network.Start(plane.Self()), new(testFleet), func(bool) uint64 { return 0 })
		if err != nil {
			t.Fatal(err)
		}
		clocks = append(clocks, clock)
	}
	heard, then := wallSeed().Add(time.Hour), rawtime.Now().Add(-time.Minute)
	last := *clocks[1].follower.Load()
	last.sample = newSample(reading{Interval{heard, heard}, 1}, then, then)
	clocks[1].follower.Store(&last)
	// A first call opens the connection, which a stalled machine might not do before the samples' lifetime has passed.
	if _, err := intervalMethod.Call(t.Context(), clocks[0].transport, clocks[1].plane.Self(), &intervalRequest{2}); err != nil {
		t.Fatal(err)
	}
	keeper, _, err := clocks[0].takeOver(t.Context(), 2, heard)
	if passed := keeper.time(rawtime.Now()).Sub(heard); err != nil || passed < atLeast(time.Minute) {
		t.Errorf("%v have passed: %v", passed, err)
	}
}
