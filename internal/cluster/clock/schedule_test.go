package clock

import (
	"slices"
	"testing"
	"time"

	"ledgerline/internal/base"
)

// A play is what one node does in a second, if each call takes the same time.
type play struct {
	direct, relayed, askedAll int
	wait                      time.Duration // of a statement, on average
}

func playSchedule(s schedule, relay base.NodeID, trip time.Duration, statements int) (p play) {
	const seconds, step = 4, 50 * time.Microsecond
	length := func(r *round) time.Duration { return trip * time.Duration(1+2*oneIf(r.isRelayed())) }
	began, next, waiting := time.Now(), new(round), 0
	var flying []*round
	for at := time.Duration(0); at < seconds*time.Second; at += step {
		now := began.Add(at)
		flying = slices.DeleteFunc(flying, func(r *round) bool {
			ended := now.Sub(r.began) >= length(r)
			if ended {
				s.note(r, length(r))
				waiting -= r.waiters
			}
			return ended
		})
		if at%(time.Second/time.Duration(statements)) == 0 {
			next.waiters, waiting = next.waiters+1, waiting+1
		}
		p.wait += time.Duration(waiting) * step
		next.relays, next.began = relays{relay}, now
		if next.waiters == 0 {
			continue
		}
		if ok, _ := s.admit(next, flying, now); ok {
			p.direct, p.relayed, p.askedAll = p.direct+oneIf(!next.isRelayed()), p.relayed+oneIf(next.isRelayed()), p.askedAll+oneIf(next.asksAll)
			flying, next = append(flying, next), new(round)
		}
	}
	return play{p.direct / seconds, p.relayed / seconds, p.askedAll / seconds, p.wait / time.Duration(seconds*statements)}
}

func TestTheMembersGetNoMoreRoundsInALargerCluster(t *testing.T) {
	for _, trip := range []time.Duration{100 * time.Microsecond, 3 * time.Millisecond} {
		for _, nodes := range []int{24, 64, 128, 400, 1000} {
			s := newSchedule(nodes)
			s.spareCores = true
			relays := nodes / s.groupSize * s.relaysPerGroup()
			relay, other := playSchedule(s, 0, trip, 5000), playSchedule(s, 1, trip, 5000)
			if all := relays*relay.direct + (nodes-relays)*other.direct; all > memberRounds*11/10+nodes*2*savedRounds {
				t.Errorf("%d nodes that are %v apart begin %d rounds a second at the members", nodes, trip, all)
			}
		}
	}
}

// Members that are overloaded make every round slow. That must not bring them more.
func TestSlowRoundsBringTheMembersOfALargeClusterFewer(t *testing.T) {
	for _, nodes := range []int{129, 250, 400} {
		s := newSchedule(nodes)
		s.spareCores = true
		relays, before := nodes/s.groupSize*s.relaysPerGroup(), largeMemberRounds*11/10+nodes*savedRounds/2
		for _, trip := range []time.Duration{7 * time.Millisecond, 40 * time.Millisecond, 100 * time.Millisecond} {
			relay, other := playSchedule(s, 0, trip, 5000), playSchedule(s, 1, trip, 5000)
			all := relays*relay.direct + (nodes-relays)*other.direct
			if all >= before || other.relayed == 0 {
				t.Errorf("%d nodes whose rounds take %v begin %d a second at the members, and one %d at its relays", nodes, trip, all, other.relayed)
			}
			t.Logf("%d nodes, %v: %d rounds a second", nodes, trip, all)
			before = all
		}
	}
}

func TestQuickMembersOfALargeClusterShortenTheWaitAtARelay(t *testing.T) {
	for _, nodes := range []int{250, 400, 1000} {
		s := newSchedule(nodes)
		relays := nodes / s.groupSize * s.relaysPerGroup()
		if all := relays * playSchedule(s, 0, 200*time.Microsecond, 5000).direct; all < memberRounds*8/10 {
			t.Errorf("the relays of %d nodes begin only %d rounds a second", nodes, all)
		}
	}
}

func TestANodeSpendsCallsOnlyWhereTheyShortenTheWait(t *testing.T) {
	const trip = 3 * time.Millisecond
	for name, c := range map[string]struct {
		nodes, statements       int
		spare, relayed, asksAll bool
		trips                   float64 // that a statement waits at most
	}{
		"few statements":             {400, 10, true, false, false, 1},
		"many statements":            {9, 10_000, true, false, true, 1.2},
		"many nodes":                 {64, 5000, true, false, true, 1.7},
		"many nodes with busy cores": {64, 5000, false, false, false, 1.7},
		"very many nodes":            {400, 5000, true, true, true, 3.5},
	} {
		s := newSchedule(c.nodes)
		s.spareCores = c.spare
		if p := playSchedule(s, 1, trip, c.statements); c.relayed != (p.relayed > 0) || c.asksAll != (p.askedAll > 0) || float64(p.wait) > c.trips*float64(trip) {
			t.Errorf("%s: %+v", name, p)
		}
	}
}

// The first rounds outlast their hedge, which knows nothing of the network yet.
func TestANodeWithBusyCoresKnowsASlowNetworkFromTheStart(t *testing.T) {
	s := newSchedule(6)
	for i := range 100 {
		s.note(new(round), 30*time.Millisecond)
		if !s.isSlow() {
			t.Fatalf("after %d rounds: %+v", i+1, s)
		}
	}
}

// No round is in flight whose end could begin it.
func TestARoundThatWaitsForTheNodesShareBeginsByItself(t *testing.T) {
	s := startHandSet(t, 3)
	rounds := &s.clocks[1].rounds
	for range 2 {
		rounds.mu.Lock()
		rounds.schedule.due = time.Now().Add(20 * time.Millisecond)
		rounds.mu.Unlock()
		if !s.confirm(1, 0) {
			t.Error("unconfirmed")
		}
	}
}
