package clock

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/rawtime"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/net/transport/transporttest"
	"ledgerline/internal/tools/knownbug"
)

// An unchecked clock finds no fault with any message, as if each had been delayed for as long as it is behind.
type unchecked struct{ *Clock }

func (unchecked) CheckTimestamp(int64) bool { return true }

// A handSet is a cluster with no timekeeper, whose clocks have the samples that a test gives them.
type handSet struct {
	t      *testing.T
	clocks map[base.NodeID]*Clock
}

// startHandSet starts the nodes that are up, of so many, with the right time.
func startHandSet(t *testing.T, nodes int, up ...base.NodeID) *handSet {
	t.Parallel()
	s, network := &handSet{t, map[base.NodeID]*Clock{}}, transporttest.NewNetwork(t)
	network.NoFalseSuspicion = true
	for _, id := range up {
		var peers []base.NodeID
		for i := range nodes {
			if peer := base.NodeID(i + 1); peer != id {
				peers = append(peers, peer)
			}
		}
		c := New(new(control.Plane), network.Start(id))
		c.countSuspensions = func() uint64 { return 0 }
		c.SetPeers(Peers{
			List:      func() []base.NodeID { return peers },
			Cover:     func([]base.NodeID) bool { return true },
			SoleVoter: func() bool { return false },
		})
		s.clocks[id] = c
		s.setBack(0, id)
	}
	return s
}

func trueTime() base.Timestamp {
	now, _ := Local().Now()
	return now.Latest
}

func (s *handSet) setBack(by time.Duration, nodes ...base.NodeID) {
	for _, id := range nodes {
		now := rawtime.Now()
		at := (localOffset + base.Timestamp(now)).Add(-by)
		s.clocks[id].follower.Store(&follower{sample: sample{reading{Interval{at, at}, 1}, now, now.Add(time.Hour)}})
	}
}

// confirm also reports whether the node's Latest is below the time at which it was called.
func (s *handSet) confirm(id base.NodeID) (_ Confirmation, behind bool) {
	began := trueTime()
	confirmed, err := s.clocks[id].Confirm(s.t.Context())
	if err != nil {
		s.t.Error(err)
	}
	now, err := s.clocks[id].Now()
	return confirmed, err == nil && now.Latest < began
}

func TestAConfirmationCorrectsALagThatNoMessageShows(t *testing.T) {
	s := startHandSet(t, 3, 1, 2, 3)
	s.clocks[1].transport.SetClock(unchecked{s.clocks[1]})
	s.setBack(50*time.Millisecond, 1)
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			for range 5 {
				if confirmed, behind := s.confirm(1); confirmed != ByQuorum || behind {
					t.Errorf("confirmed %v, behind %v", confirmed, behind)
				}
			}
		})
	}
	callers.Wait()
}

func TestWhoConfirmsATime(t *testing.T) {
	for _, c := range []struct {
		nodes     int
		up        []base.NodeID
		timeless  base.NodeID
		soleVoter bool
		want      Confirmation
	}{
		{nodes: 1, up: []base.NodeID{1}, want: ByQuorum},
		{nodes: 2, up: []base.NodeID{1}, want: Unconfirmed},
		{nodes: 2, up: []base.NodeID{1}, soleVoter: true, want: ByFew},
		{nodes: 3, up: []base.NodeID{1, 3}, want: ByQuorum},
		{nodes: 3, up: []base.NodeID{1, 3}, timeless: 3, want: Unconfirmed},
		{nodes: 4, up: []base.NodeID{1, 2}, want: ByFew},
		{nodes: 5, up: []base.NodeID{1, 2}, want: ByFew},
		{nodes: 5, up: []base.NodeID{1, 2, 5}, want: ByQuorum},
		{nodes: 6, up: []base.NodeID{1, 2, 3}, want: ByFew},
		{nodes: 7, up: []base.NodeID{1, 3, 5, 7}, want: ByQuorum},
		{nodes: 15, up: []base.NodeID{1, 2, 3, 4, 5, 6, 7}, want: ByFew},
		{nodes: 50, up: []base.NodeID{1, 20, 50}, want: ByFew},
		{nodes: 50, up: []base.NodeID{1, 5, 10, 15, 20, 30, 40, 50}, want: ByFew},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			s := startHandSet(t, c.nodes, c.up...)
			s.clocks[1].confirmer.peers.SoleVoter = func() bool { return c.soleVoter }
			if slices.Contains(c.up, c.timeless) {
				s.clocks[c.timeless].follower.Store(&follower{})
			}
			for range 2 { // the second round begins with the first one's witnesses
				if got, _ := s.confirm(1); got != c.want {
					t.Errorf("got %v", got)
				}
			}
		})
	}
}

// confirmFrozen freezes the nodes that are up for an hour, and returns an error if they confirm that time.
// Any two nodes are a majority of some shard.
func confirmFrozen(t *testing.T, nodes int, up ...base.NodeID) error {
	s := startHandSet(t, nodes, up...)
	s.clocks[1].confirmer.peers.Cover = func(witnesses []base.NodeID) bool { return len(witnesses) >= nodes-2 }
	s.setBack(time.Hour, up...)
	if confirmed, behind := s.confirm(1); confirmed == ByQuorum && behind {
		return errors.New("a time that is an hour behind was confirmed")
	}
	return nil
}

// The other four nodes are a majority, and may have gone on without these.
func TestThreeMachinesThatWereFrozenTogetherDoNotConfirmEachOther(t *testing.T) {
	if err := confirmFrozen(t, 7, 1, 2, 3); err != nil {
		t.Error(err)
	}
}

// The other two nodes may have a shard's majority, etcd and the timekeeper, and so have gone on.
func TestMostMachinesThatWereFrozenTogetherDoNotConfirmEachOther(t *testing.T) {
	if err := confirmFrozen(t, 5, 1, 2, 3); err != nil {
		t.Error(err)
	}
}

func TestARoundGoesOnUntilEveryShardIsCovered(t *testing.T) {
	s := startHandSet(t, 5, 1, 2, 3, 5)
	s.clocks[1].confirmer.peers.Cover = func(witnesses []base.NodeID) bool { return slices.Contains(witnesses, 5) }
	for range 2 {
		if got, _ := s.confirm(1); got != ByQuorum {
			t.Errorf("got %v", got)
		}
	}
}

// Node 3 commits with the vote of node 2, at a timestamp that is still ahead, as after a change of leader.
// The other two are frozen during its commit wait.
func TestKnownBugAllButOneMachineFrozenDuringACommitWaitConfirmEachOther(t *testing.T) {
	s := startHandSet(t, 3, 1, 2)
	s.setBack(200*time.Millisecond, 1, 2)
	var bug error
	if confirmed, behind := s.confirm(1); confirmed == ByQuorum && behind {
		bug = errors.New("a time that is 200 ms behind was confirmed")
	}
	knownbug.Expect(t, bug)
}

func TestEightMachinesThatWereFrozenTogetherDoNotConfirmEachOther(t *testing.T) {
	for _, nodes := range []int{10, 17} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			if err := confirmFrozen(t, nodes, 1, 2, 3, 4, 5, 6, 7, 8); err != nil {
				t.Error(err)
			}
		})
	}
}

// Nobody has taken its role, as after a short freeze, or one that took in etcd. On a busy machine its term may end first.
func TestAFrozenTimekeeperThatKeptItsRoleDoesNotConfirmItsTime(t *testing.T) {
	c := startCluster(t)
	c.stops[1]()
	c.stops[2]()
	frozen := c.clocks[0]
	setBack := func(s *sample) { s.Interval = Interval{s.Earliest.Add(-time.Minute), s.Latest.Add(-time.Minute)} }
	frozen.mu.Lock()
	if term := frozen.timekeeperTerm; term != nil {
		woken := *frozen.follower.Load()
		setBack(&term.origin)
		setBack(&woken.sample)
		frozen.follower.Store(&woken)
	}
	frozen.mu.Unlock()
	confirmed := frozen.ConfirmByTimekeeper(t.Context())
	if now, err := frozen.Now(); confirmed && err == nil && now.Latest < c.passed {
		t.Error("a time that is a minute behind was confirmed")
	}
}

func TestAFormerHostIsNoWitness(t *testing.T) {
	s := startHandSet(t, 3, 1, 2)
	if got, _ := s.confirm(1); got != ByQuorum {
		t.Fatalf("got %v", got)
	}
	s.clocks[1].confirmer.peers.List = func() []base.NodeID { return []base.NodeID{3, 4} }
	if got, _ := s.confirm(1); got != Unconfirmed {
		t.Errorf("got %v", got)
	}
}

// The timestamp limit hides so short a lag, and the new timekeeper asks nobody but itself for the time.
func TestAWokenNodeThatBecomesTheTimekeeperDoesNotConfirmItsTime(t *testing.T) {
	const lag = 500 * time.Millisecond
	c := startCluster(t)
	frozen := c.clocks[2]
	c.stops[1]()
	c.network.Isolate(3, true)
	frozen.mu.Lock()
	woken := *frozen.follower.Load()
	woken.sample.Interval = Interval{woken.sample.Earliest.Add(-lag), woken.sample.Latest.Add(-lag)}
	woken.minTerm = woken.sample.term + 1 // so that it ignores a reply that is on its way
	frozen.follower.Store(&woken)
	frozen.mu.Unlock()
	c.stops[0]() // its clock still has a sample, by which it could commit
	for deadline := time.Now().Add(time.Minute); !frozen.ConfirmByTimekeeper(t.Context()); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the woken node has not become the timekeeper")
		}
	}
	passed, _ := c.clocks[0].Now()
	confirmed := frozen.ConfirmByTimekeeper(t.Context())
	if now, err := frozen.Now(); confirmed && err == nil && now.Latest < passed.Earliest {
		t.Errorf("a time that is %v behind was confirmed", passed.Earliest.Sub(now.Latest))
	}
}

// A silent node holds the timekeeper up only for as long as its sample can last.
func TestTheTimekeeperVouchesOnceASilentNodeHasNoTime(t *testing.T) {
	c := startCluster(t)
	c.stops[2]()
	c.awaitVouch(1)
	if now, err := c.clocks[2].Now(); err == nil {
		t.Errorf("the silent node still has the time %v", now)
	}
}

func (c *cluster) awaitVouch(i int) {
	for deadline := time.Now().Add(time.Minute); !c.clocks[i].ConfirmByTimekeeper(c.t.Context()); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatal("the timekeeper does not vouch for the time")
		}
	}
}

// Node 3 has run on to the end of its sample, and then takes the time from a timekeeper that is behind.
func TestTheTimekeeperVouchesForATimeThatPassedUnderAnExpiredSample(t *testing.T) {
	c := startCluster(t)
	ahead := c.clocks[2]
	ahead.mu.Lock()
	f := *ahead.follower.Load()
	now := rawtime.Now()
	passed := f.sample.at(now).Earliest.Add(3 * time.Second)
	f.sample = sample{reading{Interval{passed, passed}, f.sample.term}, now, now}
	ahead.follower.Store(&f)
	ahead.mu.Unlock()
	c.awaitVouch(1)
	if now, err := c.clocks[1].Now(); err == nil && now.Latest < passed {
		t.Errorf("a time that is %v behind was confirmed", passed.Sub(now.Latest))
	}
}

// Node 3 reaches the timekeeper, but no question reaches node 3, as behind a firewall.
func TestANodeThatProbesButNeverAnswersDoesNotHoldUpTheTimekeeper(t *testing.T) {
	c := startCluster(t)
	c.stops[2]()
	deaf := c.network.Start(3)
	stop := async.Spawn(func(ctx context.Context) {
		for async.Sleep(ctx, searchInterval) {
			for _, node := range []base.NodeID{1, 2} {
				probeMethod.Call(ctx, deaf, node, &wire.Empty{})
			}
		}
	})
	defer stop()
	c.awaitVouch(1)

	stop()
	deaf.Close()
	c.start(2)
	for deadline := time.Now().Add(time.Minute); c.term(2) == 0; time.Sleep(10 * time.Millisecond) {
		c.clocks[1].ConfirmByTimekeeper(t.Context())
		if time.Now().After(deadline) {
			t.Fatal("the node answers again, but gets no time")
		}
	}
}

// Node 3 has run on while the timekeeper and etcd were frozen, and restarts as they wake.
func TestKnownBugANodeThatRestartsForgetsTheTimeThatHasPassed(t *testing.T) {
	c := startCluster(t)
	s := c.clocks[2].follower.Load().sample
	passed := s.at(s.expires).Earliest // as far as it can have got
	c.stops[2]()
	c.start(2)
	c.awaitVouch(1)
	var bug error
	if now, err := c.clocks[1].Now(); err == nil && now.Latest < passed {
		bug = fmt.Errorf("a time that is %v behind was confirmed", passed.Sub(now.Latest))
	}
	knownbug.Intermittent(t, bug)
}

// The limit that a new timekeeper inherits does not say that node 3 has had no sample for a long time.
func TestKnownBugEachNewTimekeeperWaitsAgainForADeadNode(t *testing.T) {
	c := startCluster(t)
	c.stops[2]()
	c.awaitVouch(1)
	term := c.term(1)
	for _, clock := range c.clocks[:2] {
		clock.mu.Lock()
		if clock.timekeeperTerm != nil {
			clock.timekeeperTerm.resign()
		}
		clock.mu.Unlock()
	}
	c.await(1, term+1)
	var bug error
	if !c.clocks[1].ConfirmByTimekeeper(t.Context()) {
		bug = errors.New("the new timekeeper does not vouch for the time")
	}
	knownbug.Intermittent(t, bug)
}

// The fault is the timekeeper's: node 2 can call node 3. Only the timekeeper's own statements ask it to vouch.
func TestKnownBugATimekeeperThatCannotCallANodeTakesItsTimeAway(t *testing.T) {
	c := startCluster(t)
	c.stops[2]()
	c.network.Block(1, 3)
	c.start(2)
	c.await(2, 1)
	var bug error
	for deadline := time.Now().Add(3 * sampleLifetime); bug == nil && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		c.clocks[0].ConfirmByTimekeeper(t.Context())
		if _, err := c.clocks[2].Now(); err != nil {
			bug = fmt.Errorf("a healthy node: %w", err)
		}
	}
	knownbug.Intermittent(t, bug) // on busy cores another node may become the timekeeper
}
