package balance

import (
	"fmt"
	"slices"
	"testing"

	"ledgerline/internal/base"
)

func TestALayoutIsEvenAndHasFewPeers(t *testing.T) {
	for _, n := range []int{1, 2, 3, 4, 5, 6, 7, 8, 10, 11, 24, 96, 200, 400, 1000} {
		for _, shards := range []int{1, 4, 20, 64, 800} {
			s := simulate(t, n, 1, shards, 0)
			s.checkBalanced()
			replicas, leaders := map[base.NodeID]int{}, map[base.NodeID]int{}
			var ids []base.NodeID
			for id, h := range s.planner().hosts {
				ids, replicas[id], leaders[id] = append(ids, id), h.replicas, h.leaders
			}
			fewest, most := extremes(replicas, ids)
			fewestLeaders, mostLeaders := extremes(leaders, ids)
			if _, peers := s.peers(); peers > 4 || most-fewest > 2 || mostLeaders-fewestLeaders > 1 {
				t.Errorf("%d nodes, %d shards: up to %d peers, leaders %v, replicas %v", n, shards, peers, leaders, replicas)
			}
		}
	}
}

func TestAShardSpansZones(t *testing.T) {
	for _, n := range []int{3, 4, 5, 6, 7, 8, 9, 400} {
		for _, zones := range []int{2, 3} {
			s := simulate(t, n, zones, 40, 0)
			for _, w := range s.assignments {
				if s.planner().span(w) != zones {
					t.Fatalf("%d nodes in %d zones: a shard is on %v", n, zones, w.Nodes)
				}
			}
		}
	}
}

func TestNothingMovesInANewClusterWhoeverIsDown(t *testing.T) {
	for _, n := range []int{1, 3, 4, 5, 7, 24, 96, 400} {
		for _, zones := range []int{1, 2, 3, 5} {
			s := simulate(t, n, zones, 2*n, 0)
			for range 5 {
				if s.round() {
					t.Fatalf("%d nodes in %d zones: there is something to do", n, zones)
				}
				s.nodes[s.random.IntN(n)].Live = false
			}
		}
	}
}

func TestChurnEndsInBalance(t *testing.T) {
	for _, size := range []struct{ nodes, shards, seeds int }{{1, 8, 8}, {3, 12, 8}, {5, 64, 4}, {10, 40, 4}, {30, 300, 1}, {100, 200, 1}, {1000, 800, 1}} {
		for _, zones := range []int{1, 2, 3, 5} {
			t.Run(fmt.Sprintf("%d nodes in %d zones", size.nodes, zones), func(t *testing.T) {
				for seed := range uint64(size.seeds) {
					s := simulate(t, size.nodes, zones, size.shards, seed)
					for range 4 {
						for range 8 { // each disturbance comes while the last one's moves are in flight
							s.disturb()
							s.round()
						}
						s.settle()
						s.checkBalanced()
					}
				}
			})
		}
	}
}

// The least that a change can copy is what its newcomers end up with, or what
// its leavers had.
func TestAChangeCopiesLittleMoreThanItMust(t *testing.T) {
	for _, c := range []struct{ nodes, shards, joining, leaving, extra int }{
		{3, 12, 1, 0, 0}, {3, 64, 3, 0, 0}, {6, 24, 0, 3, 0}, {50, 1600, 1, 0, 0}, {24, 96, 24, 0, 0},
		{400, 800, 1, 0, 0}, {400, 800, 0, 1, 0}, {400, 800, 0, 40, 0}, {400, 800, 100, 0, 0},
		{6, 24, 0, 1, 4}, // the leaver's two peers have its shards already, and must be given others
	} {
		for _, zones := range []int{1, 3} {
			s := simulate(t, c.nodes, zones, c.shards, 0)
			s.join(c.joining)
			least := 0
			for i := range c.leaving {
				s.nodes[i].State = Draining
				least += s.planner().hosts[s.nodes[i].ID].replicas
			}
			copied := s.settle()
			s.checkBalanced()
			for _, h := range s.planner().usable {
				least += one(int(h.ID) > c.nodes) * h.replicas
			}
			mean, most := s.peers()
			t.Logf("%+v, %d zones: %d copies, at least %d; %d leaders changed; %d rounds; peers %.1f, at most %d", c, zones, copied, least, s.transferred, s.rounds, mean, most)
			if copied > least+c.extra || most > 16 {
				t.Errorf("%+v, %d zones: %d copies where %d would do, and up to %d peers", c, zones, copied, least, most)
			}
		}
	}
}

func TestPeersStayFewAsAFleetTurnsOver(t *testing.T) {
	s := simulate(t, 60, 3, 240, 0)
	for i := range 60 {
		s.nodes[i].State, s.nodes[i].Live = Dead, false
		s.settle()
		s.join(1)
		s.settle()
	}
	s.checkBalanced()
	// Twelve replicas placed at random would have about 18.
	mean, most := s.peers()
	t.Logf("peers: %.1f, at most %d", mean, most)
	if mean > 10 {
		t.Error("too many")
	}
}

func TestRepairGoesBeforeBalance(t *testing.T) {
	s := simulate(t, 6, 1, 60, 0)
	s.join(2)
	s.nodes[0].State, s.nodes[0].Live = Dead, false
	s.nodes[4].State = Draining
	for s.planner().hosts[1].replicas > testLimits.Total/8 {
		for shard, w := range Plan(s.nodes, s.assignments, testLimits) {
			if !slices.Contains(w.Leaving, 1) && !slices.Contains(w.Leaving, 5) {
				t.Fatalf("shard %d moves from %v to %v while others lack a copy", shard, s.assignments[shard], w)
			}
		}
		s.round()
	}
}

func TestALoneNodeInAZoneIsNotGivenEveryShard(t *testing.T) {
	s := simulate(t, 30, 1, 120, 0)
	s.nodes = append(s.nodes, Node{ID: 31, Zone: "elsewhere", Live: true})
	if copied := s.settle(); copied > maxSkew*13+5 {
		t.Fatalf("%d replicas moved", copied)
	}
}

func TestADeadNodeStaysInAShardThatHasNoOtherToGoTo(t *testing.T) {
	s := simulate(t, 3, 1, 6, 0)
	s.nodes[2].State, s.nodes[2].Live = Dead, false
	if s.round() {
		t.Fatal("there is something to do")
	}
	s.nodes[2].State = Removed
	s.settle()
	s.checkBalanced()
}

func BenchmarkPlan(b *testing.B) {
	for _, joining := range []int{0, 1, 400} {
		b.Run(fmt.Sprintf("400 nodes and %d more", joining), func(b *testing.B) {
			s := simulate(nil, 400, 3, 800, 0)
			s.join(joining)
			for b.Loop() {
				Plan(s.nodes, s.assignments, testLimits)
			}
		})
	}
}
