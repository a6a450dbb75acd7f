package clock

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/rawtime"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/net/transport/transporttest"
	"ledgerline/internal/tools/tier"
)

type testFleet struct{ removed sync.Map }

func (f *testFleet) Leaving(node base.NodeID) bool { return f.Removed(node) }

func (f *testFleet) Removed(node base.NodeID) bool {
	_, removed := f.removed.Load(node)
	return removed
}

// An unstamped clock sends no timestamp with its messages, so only the registers can correct another.
type unstamped struct{ *Clock }

func (unstamped) SenderTimestamp() int64 { return 0 }

// A handSet is a cluster with no timekeeper, whose clocks have the samples that a test gives them.
type handSet struct {
	t       *testing.T
	network *transporttest.Network
	planes  []*control.Plane
	fleet   testFleet
	clocks  map[base.NodeID]*Clock
	stops   map[base.NodeID]func()
}

// startHandSet starts so many nodes with the right time, and waits for their epoch.
func startHandSet(t *testing.T, nodes int) *handSet {
	t.Parallel()
	s := &handSet{t: t, network: transporttest.NewNetwork(t), planes: controltest.Start(t).Found(nodes, control.Config{})}
	s.clocks, s.stops, s.network.NoFalseSuspicion = map[base.NodeID]*Clock{}, map[base.NodeID]func(){}, true
	if _, err := s.planes[0].Txn(t.Context()).Then(raiseLimit(trueTime().Add(time.Hour))).Commit(); err != nil {
		t.Fatal(err)
	}
	for _, plane := range s.planes {
		s.start(plane.Self())
	}
	s.awaitMembers()
	return s
}

func (s *handSet) start(id base.NodeID) {
	c, err := open(s.t.Context(), s.planes[id-1], s.network.Start(id), &s.fleet, func(bool) uint64 { return 0 })
	if err != nil {
		s.t.Fatal(err)
	}
	c.transport.SetClock(unstamped{c})
	s.clocks[id] = c
	s.setBack(0, id)
	stop := async.Spawn(c.tend)
	s.stops[id] = func() { stop(); c.transport.Close() }
	s.t.Cleanup(stop)
}

func (s *handSet) stop(nodes ...base.NodeID) {
	for _, id := range nodes {
		s.stops[id]()
		delete(s.clocks, id)
	}
}

// awaitMembers waits until all that run are in one epoch, which has the processes of those that it lists.
// They must also reach each other: a node that has called one which had not started fails its calls for a moment longer.
func (s *handSet) awaitMembers() {
	eventually(s.t, func() error {
		numbers := map[uint64]bool{}
		for id, c := range s.clocks {
			e, _, err := c.loadEpoch(s.t.Context())
			numbers[e.number] = true
			// The view is read last. If the node has just begun an epoch, the others have yet to hear of it.
			if err != nil || c.Joining() || c.view.Load().number != e.number || len(numbers) > 1 {
				return fmt.Errorf("node %d is in epoch %d: %v", id, e.number, err)
			}
			if reached := c.identify(s.t.Context(), slices.Collect(maps.Keys(s.clocks))); len(reached) < len(s.clocks) {
				return fmt.Errorf("node %d reaches %d nodes", id, len(reached))
			}
		}
		return nil
	})
}

func eventually(t *testing.T, try func() error) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if err := try(); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func trueTime() base.Timestamp {
	now, _ := Local().Now()
	return now.Latest
}

// setBack makes some nodes' clocks what they would be after a freeze. Their registers stay.
func (s *handSet) setBack(by time.Duration, nodes ...base.NodeID) {
	for _, id := range nodes {
		now := rawtime.Now()
		at := (localOffset + base.Timestamp(now)).Add(-by)
		s.clocks[id].follower.Store(&follower{sample: sample{reading{Interval{at, at}, 1}, now, now.Add(time.Hour)}})
	}
}

// pass has a node wait for the present time, as it does before it acknowledges a commit.
func (s *handSet) pass(id base.NodeID) base.Timestamp {
	s.t.Helper()
	at := trueTime()
	if err := s.clocks[id].WaitPast(s.t.Context(), at); err != nil {
		s.t.Fatal(err)
	}
	return at
}

// seal has a node end the present epoch, and begin no other.
func (s *handSet) seal(id base.NodeID) {
	present := s.clocks[id].view.Load().epoch
	eventually(s.t, func() error {
		_, err := s.clocks[id].seal(s.t.Context(), present)
		return err
	})
}

// confirm reports whether a node has confirmed its time. It fails the test if that is not above one which has passed.
func (s *handSet) confirm(id base.NodeID, passed base.Timestamp) bool {
	s.t.Helper()
	err := s.clocks[id].Confirm(s.t.Context())
	if now, noTime := s.clocks[id].Now(); err == nil && noTime == nil && now.Latest <= passed {
		s.t.Errorf("node %d has confirmed a time that is %v behind", id, passed.Sub(now.Latest))
	}
	return err == nil
}

func (s *handSet) awaitConfirmed(passed base.Timestamp, nodes ...base.NodeID) {
	s.t.Helper()
	eventually(s.t, func() error {
		if slices.ContainsFunc(nodes, func(id base.NodeID) bool { return !s.confirm(id, passed) }) {
			return ErrNoQuorum
		}
		return nil
	})
}

func TestAConfirmationCorrectsALagThatNoMessageShows(t *testing.T) {
	s := startHandSet(t, 3)
	for _, lag := range []time.Duration{50 * time.Millisecond, time.Minute} {
		s.setBack(lag, 1)
		var callers sync.WaitGroup
		for range 8 {
			callers.Go(func() {
				for range 20 {
					if !s.confirm(1, s.pass(2)) {
						t.Error("unconfirmed")
					}
				}
			})
		}
		callers.Wait()
	}
}

func TestWhoConfirmsATime(t *testing.T) {
	type nodes = []base.NodeID
	for _, c := range []struct {
		nodes int
		down  nodes
		want  bool
	}{
		{1, nil, true},
		{2, nodes{1}, false},
		{3, nodes{1}, true},
		{3, nodes{1, 2}, false},
		{4, nodes{2}, true},
		{5, nodes{1, 3}, true},
		{5, nodes{1, 3, 4}, false},
		{9, nodes{1, 2, 6, 7, 8}, true},
		{9, nodes{1, 2, 3}, false},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			s := startHandSet(t, c.nodes)
			last := base.NodeID(c.nodes)
			s.confirm(last, 0) // so that the next round begins with those that answered this one
			s.stop(c.down...)
			for range 2 {
				if got := s.confirm(last, 0); got != c.want {
					t.Errorf("got %v", got)
				}
			}
		})
	}
}

// confirmFrozen has the last node pass a time. Then only the first few are left, which wake behind it. It reports
// whether they confirm a time, which confirm checks.
func confirmFrozen(t *testing.T, nodes int, frozen base.NodeID, lag time.Duration) (confirmed bool) {
	s := startHandSet(t, nodes)
	passed := s.pass(base.NodeID(nodes))
	for id := base.NodeID(1); int(id) <= nodes; id++ {
		if id <= frozen {
			s.setBack(lag+trueTime().Sub(passed), id)
		} else {
			s.stop(id)
		}
	}
	for id := range frozen {
		confirmed = s.confirm(id+1, passed) || confirmed
	}
	return confirmed
}

func TestTwoMachinesThatWereFrozenTogetherDoNotConfirmEachOther(t *testing.T) {
	if confirmFrozen(t, 7, 2, time.Hour) {
		t.Error("two members of five have confirmed a time")
	}
}

func TestMachinesThatWereFrozenTogetherConfirmNoOldTime(t *testing.T) {
	for _, c := range [][2]int{{5, 3}, {7, 3}, {10, 8}, {17, 8}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			if !confirmFrozen(t, c[0], base.NodeID(c[1]), time.Hour) {
				t.Error("a majority of the members has confirmed no time")
			}
		})
	}
}

// Node 3 commits with the vote of node 2, at a timestamp that is still ahead, as after a change of leader.
// The other two are frozen during its commit wait. So that does not end before they wake, and they then know of it.
func TestAllButOneMachineFrozenDuringACommitWaitConfirmNoOldTime(t *testing.T) {
	s := startHandSet(t, 3)
	s.network.Isolate(3, true)
	commit, acknowledged := trueTime().Add(50*time.Millisecond), make(chan error, 1)
	go func() { acknowledged <- s.clocks[3].WaitPast(t.Context(), commit) }()
	select {
	case err := <-acknowledged:
		t.Fatalf("the commit wait has ended without the others: %v", err)
	case <-time.After(250 * time.Millisecond):
	}
	s.setBack(200*time.Millisecond+trueTime().Sub(commit), 1, 2)
	s.network.Isolate(3, false)
	if err := <-acknowledged; err != nil {
		t.Fatal(err)
	}
	s.stop(3)
	if !s.confirm(1, commit) {
		t.Error("unconfirmed")
	}
}

// Nobody has taken its role, as after a short freeze, or one that took in etcd.
func TestAFrozenTimekeeperThatKeptItsRoleDoesNotConfirmItsTime(t *testing.T) {
	c := startCluster(t)
	c.awaitConfirmed(0)
	c.stops[1]()
	c.stops[2]()
	if err := c.clocks[0].Confirm(t.Context()); !errors.Is(err, ErrNoQuorum) {
		t.Errorf("got %v", err)
	}
}

// The timestamp limit hides so short a lag, and the new timekeeper asks nobody but itself for the time.
func TestAWokenNodeThatBecomesTheTimekeeperDoesNotConfirmItsTime(t *testing.T) {
	const lag = 500 * time.Millisecond
	c := startCluster(t)
	c.awaitConfirmed(0)
	frozen, next := c.clocks[2], c.term(0)+1
	c.network.Isolate(3, true)
	frozen.mu.Lock()
	woken := *frozen.follower.Load()
	woken.sample.Interval = Interval{woken.sample.Earliest.Add(-lag), woken.sample.Latest.Add(-lag)}
	woken.minTerm = woken.sample.term + 1 // so that it ignores a reply that is on its way
	frozen.follower.Store(&woken)
	frozen.mu.Unlock()
	c.stops[1]()
	c.stops[0]()
	eventually(t, func() error {
		if frozen.Confirm(t.Context()) == nil {
			t.Fatal("one member of three has confirmed its own time")
		} else if c.term(2) < next {
			return errors.New("the woken node has not become the timekeeper")
		}
		return nil
	})
	if err := frozen.Confirm(t.Context()); !errors.Is(err, ErrNoQuorum) {
		t.Errorf("the new timekeeper gets %v", err)
	}
}

// Node 3 has run on while the timekeeper was frozen, and dies as that wakes.
func TestATimeThatHasPassedAheadOfTheTimekeeperStaysPassed(t *testing.T) {
	c := startCluster(t)
	c.awaitConfirmed(2)
	ahead := c.clocks[2]
	ahead.mu.Lock()
	f := *ahead.follower.Load()
	now := rawtime.Now()
	passed := f.sample.at(now).Earliest.Add(3 * time.Second)
	f.sample = sample{reading{Interval{passed, passed}, f.sample.term}, now, now.Add(sampleLifetime)}
	ahead.follower.Store(&f)
	ahead.mu.Unlock()
	if err := ahead.WaitPast(t.Context(), passed); err != nil {
		t.Fatal(err)
	}
	c.stops[2]()
	eventually(t, func() error { return c.clocks[1].Confirm(t.Context()) })
	if now, err := c.clocks[1].Now(); err == nil && now.Latest < passed {
		t.Errorf("a time that is %v behind was confirmed", passed.Sub(now.Latest))
	}
}

func (c *cluster) awaitConfirmed(i int) {
	eventually(c.t, func() error {
		for _, clock := range c.clocks {
			if _, _, err := clock.loadEpoch(c.t.Context()); err != nil || clock.Joining() {
				return fmt.Errorf("a node is not a member: %v", err)
			}
		}
		return c.clocks[i].Confirm(c.t.Context())
	})
}

// Nodes 2 and 3 have run on while node 1 was frozen. One or both restart as it wakes, with its time.
func TestANodeThatRestartsDoesNotForgetTheTimeThatHasPassed(t *testing.T) {
	for _, restarted := range [][]base.NodeID{{3}, {2, 3}} {
		t.Run(fmt.Sprint(restarted), func(t *testing.T) {
			s := startHandSet(t, 3)
			s.network.Isolate(1, true)
			passed := s.pass(3)
			s.stop(2, 3)
			s.setBack(time.Minute, 1)
			for _, id := range restarted {
				s.start(id)
				s.setBack(time.Minute, id)
			}
			s.network.Isolate(1, false)
			s.awaitConfirmed(passed, 1, 3)
		})
	}
}

// The node begins no epoch here, so all that it could give is the register of its new process.
func TestAMemberThatHasRestartedAnswersNoRound(t *testing.T) {
	s := startHandSet(t, 3)
	s.stop(2, 3)
	if _, err := Open(t.Context(), s.planes[2], s.network.Start(3), &s.fleet); err != nil {
		t.Fatal(err)
	}
	eventually(t, func() error {
		_, err := identifyMethod.Call(t.Context(), s.clocks[1].transport, 3, &wire.Empty{})
		return err
	})
	if s.confirm(1, 0) {
		t.Error("confirmed")
	}
}

// The limit is an hour ahead here, and an epoch that began there would make every commit wait for a step.
func TestARollingRestartLeavesTheTimeAlone(t *testing.T) {
	s := startHandSet(t, 3)
	for id := range base.NodeID(3) {
		passed := s.pass(id + 1)
		s.stop(id + 1)
		s.start(id + 1)
		s.awaitMembers()
		if start := s.clocks[1].view.Load().start; start <= passed || start > trueTime() {
			t.Errorf("the epoch starts %v after the last time that passed", start.Sub(passed))
		}
	}
}

func TestASealedMemberFinishesAChangeOfEpoch(t *testing.T) {
	s := startHandSet(t, 4)
	passed, old := s.pass(4), s.clocks[4].view.Load()
	s.seal(4)
	s.setBack(time.Minute, 4)
	s.stop(4)
	s.start(4)
	s.setBack(time.Minute, 4)
	s.awaitConfirmed(passed, 4)
	if s.clocks[4].view.Load().number == old.number {
		t.Error("a sealed epoch has answered")
	}
}

// Each round that fails wakes its node's tend, as those of a busy node do without a pause.
func TestASealedMemberFinishesAChangeOfEpochWhileItsRoundsFail(t *testing.T) {
	s := startHandSet(t, 4)
	passed := s.pass(4)
	for id := range base.NodeID(3) {
		defer async.Spawn(func(ctx context.Context) {
			for async.Sleep(ctx, time.Millisecond) {
				_ = s.clocks[id+1].Confirm(ctx)
			}
		})()
	}
	s.seal(4)
	s.awaitConfirmed(passed, 4)
}

// Silent members may only be frozen, so nothing but the operator's word replaces most of them.
func TestMostMembersAreReplacedOnlyOnceTheyAreRemoved(t *testing.T) {
	s := startHandSet(t, 4)
	s.network.Isolate(3, true)
	passed, c := s.pass(1), s.clocks[4]
	s.stop(1, 2)
	s.network.Isolate(3, false)
	s.setBack(time.Minute, 3, 4)
	if err := c.succeed(t.Context(), c.view.Load(), []base.NodeID{4}); err != errTooFewMembers || s.confirm(4, passed) {
		t.Fatalf("got %v", err)
	}
	s.fleet.removed.Store(base.NodeID(1), true)
	eventually(t, func() error { return c.succeed(t.Context(), c.view.Load(), []base.NodeID{4}) })
	s.awaitConfirmed(passed, 3, 4)
}

func TestARelayAnswersFromARoundOfItsOwn(t *testing.T) {
	s := startHandSet(t, 7)
	s.setBack(time.Minute, 6, 7)
	for range 10 {
		passed := s.pass(1)
		if got, ok := s.clocks[7].askRelay(t.Context(), 6, 0); !ok || got.high <= passed {
			t.Fatalf("%v behind: %v", passed.Sub(got.high), ok)
		}
	}
}

func TestOneRelayOfTwoIsEnough(t *testing.T) {
	s := startHandSet(t, 8)
	s.setBack(time.Minute, 6, 7, 8)
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	stalled := &s.clocks[6].rounds.mu
	stalled.Lock()
	defer stalled.Unlock()
	for _, asked := range []relays{{6, 7}, {7, 6}} {
		passed := s.pass(1)
		if got, ok := s.clocks[8].askRelays(ctx, asked, 0); !ok || got.high <= passed {
			t.Fatalf("%v behind: %v", passed.Sub(got.high), ok)
		}
	}
}

func TestANewTimekeeperDoesNotWaitForADeadNode(t *testing.T) {
	c := startCluster(t)
	c.awaitConfirmed(1)
	c.stops[2]()
	term := c.term(1)
	for _, clock := range c.clocks[:2] {
		clock.mu.Lock()
		if clock.timekeeperTerm != nil {
			clock.timekeeperTerm.resign()
		}
		clock.mu.Unlock()
	}
	c.await(1, term+1)
	if err := c.clocks[1].Confirm(t.Context()); err != nil {
		t.Error(err)
	}
}

// The fault is the timekeeper's: node 2 can call node 3.
func TestATimekeeperThatCannotCallANodeLeavesItsTimeAlone(t *testing.T) {
	tier.Long(t)
	c := startCluster(t)
	c.stops[2]()
	c.network.Block(1, 3)
	c.start(2)
	c.await(2, 1)
	for deadline := time.Now().Add(3 * sampleLifetime); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		c.clocks[0].Confirm(t.Context())
		if _, err := c.clocks[2].Now(); err != nil {
			t.Fatalf("a healthy node: %v", err)
		}
	}
	c.awaitConfirmed(2)
}

func TestWhoIsAMember(t *testing.T) {
	plane := controltest.Start(t).Found(1, control.Config{})[0]
	type nodes = []base.NodeID
	for _, c := range []struct {
		zones                        string // a letter for each node
		dead, removed, present, want nodes
	}{
		{zones: "a", want: nodes{1}},
		{zones: "aa", present: nodes{2}, want: nodes{2}},
		{zones: "aaa", dead: nodes{2}, want: nodes{1, 2, 3}},
		{zones: "aaaa", dead: nodes{2}, present: nodes{1, 2, 3}, want: nodes{1, 3, 4}},
		{zones: "aaaa", present: nodes{1, 3, 4}, want: nodes{1, 3, 4}},
		{zones: "aaaabbcc", want: nodes{1, 2, 5, 6, 7}},
		{zones: "aaa", dead: nodes{1, 2}, present: nodes{1, 2, 3}, want: nodes{1, 2, 3}},
		{zones: "aaaaaaa", dead: nodes{2, 4, 5, 6, 7}, removed: nodes{5}, present: nodes{1, 2, 3, 4, 5}, want: nodes{1, 2, 3}},
		{zones: "aaaaa", removed: nodes{1}, want: nodes{2, 3, 4}},
	} {
		var registered []control.Node
		for i, zone := range c.zones {
			id := base.NodeID(i + 1)
			registered = append(registered, control.Node{ID: id, Zone: string(zone), Live: !slices.Contains(c.dead, id)})
		}
		fleet := new(testFleet)
		for _, id := range c.removed {
			fleet.removed.Store(id, true)
		}
		if got := (&Clock{plane: plane, fleet: fleet}).chooseMembers(registered, c.present); !slices.Equal(got, c.want) {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestWaitPastEndsWithItsContext(t *testing.T) {
	s := startHandSet(t, 3)
	s.stop(1, 2)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := s.clocks[3].WaitPast(ctx, trueTime()); err != context.DeadlineExceeded {
		t.Errorf("got %v", err)
	}
}
