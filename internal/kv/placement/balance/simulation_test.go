package balance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"ledgerline/internal/base"
)

var testLimits = Limits{PerNode: 4, Total: 64}

// A simulation is a cluster whose moves take a random number of rounds.
type simulation struct {
	*testing.T
	random      *rand.Rand
	zones       int
	nodes       []Node
	assignments []Assignment

	copied, transferred, rounds int
}

func simulate(t *testing.T, nodes, zones, shards int, seed uint64) *simulation {
	s := &simulation{T: t, random: rand.New(rand.NewPCG(seed, 0)), zones: zones}
	s.join(nodes)
	s.assignments = Bootstrap(s.nodes, shards)
	return s
}

// join adds nodes, which take turns among the zones.
func (s *simulation) join(count int) {
	for range count {
		s.nodes = append(s.nodes, Node{ID: base.NodeID(len(s.nodes) + 1), Zone: fmt.Sprint(len(s.nodes) % s.zones), Live: true})
	}
}

func (s *simulation) node(id base.NodeID) *Node { return &s.nodes[id-1] }

func (s *simulation) planner() *planner { return newPlanner(s.nodes, s.assignments, testLimits) }

// round makes one plan, and ends some moves. It reports whether anything happened, or still may.
func (s *simulation) round() (busy bool) {
	s.rounds++
	before := s.planner()
	edits := Plan(s.nodes, s.assignments, testLimits)
	redirected := false
	for shard, w := range edits {
		old := s.assignments[shard]
		added := slices.DeleteFunc(slices.Clone(w.Nodes), func(id base.NodeID) bool { return slices.Contains(old.Nodes, id) })
		if distinct := slices.Compact(slices.Sorted(slices.Values(w.Nodes))); len(added) > 1 || len(distinct) != len(w.Nodes) || len(w.Nodes) > Copies {
			s.Fatalf("shard %d goes from %v to %v", shard, old, w)
		}
		if len(added) > 0 && !before.hosts[added[0]].usable() {
			s.Fatalf("shard %d is given to %+v", shard, s.node(added[0]))
		}
		s.copied += len(added)
		s.transferred += one(w.Nodes[0] != old.Nodes[0])
		s.assignments[shard], redirected = w, redirected || old.Moving()
	}
	after := s.planner()
	for id, h := range after.hosts {
		if !redirected && (h.moves > max(testLimits.PerNode, before.hosts[id].moves) || after.moves > max(testLimits.Total, before.moves)) {
			s.Fatalf("%d moves are in flight, %d of them at node %d", after.moves, h.moves, id)
		}
	}
	for shard, w := range s.assignments {
		down := func(id base.NodeID) bool { return !s.node(id).Live }
		if w.Moving() && after.hasMajority(w) && !slices.ContainsFunc(w.Arriving, down) {
			busy = true
			if s.random.IntN(2) == 0 {
				s.assignments[shard] = w.Settled()
			}
		}
	}
	return busy || len(edits) > 0
}

// settle runs until nothing is left to do, and returns how many replicas that copied.
func (s *simulation) settle() (copied int) {
	s.Helper()
	s.copied, s.transferred, s.rounds = 0, 0, 0
	for s.round() {
		if s.rounds > 100+10*len(s.assignments) {
			s.Fatal("the moves never end")
		}
	}
	return s.copied
}

// peers returns the mean and the most of the usable nodes' Raft peers.
func (s *simulation) peers() (mean float64, most int) {
	p := s.planner()
	for _, h := range p.usable {
		count := 0
		for peer, shards := range h.shared {
			count += one(peer != h.ID && shards > 0)
		}
		mean, most = mean+float64(count)/float64(len(p.usable)), max(most, count)
	}
	return mean, most
}

// checkBalanced checks the package's promises on a settled cluster whose active nodes are all live.
func (s *simulation) checkBalanced() {
	s.Helper()
	replicas, leaders, inZone := map[base.NodeID]int{}, map[base.NodeID]int{}, map[string][]base.NodeID{}
	active := 0
	for _, n := range s.nodes {
		if n.State == Active {
			active, inZone[n.Zone] = active+1, append(inZone[n.Zone], n.ID)
		}
	}
	// Shards must span zones unless one is so small that its nodes would be overloaded.
	mustSpan := true
	for _, ids := range inZone {
		mustSpan = mustSpan && len(ids)*maxSkew*Copies > active*3/2
	}
	for shard, w := range s.assignments {
		zones := map[string]bool{}
		leaders[w.Nodes[0]]++
		for _, id := range w.Nodes {
			replicas[id]++
			if s.node(id).State != Active {
				s.Fatalf("shard %d is still on %+v", shard, s.node(id))
			}
			zones[s.node(id).Zone] = true
		}
		distinct := slices.Compact(slices.Sorted(slices.Values(w.Nodes)))
		if len(distinct) != len(w.Nodes) || len(w.Nodes) != min(Copies, active) || mustSpan && len(zones) < min(Copies, len(inZone)) {
			s.Fatalf("shard %d is on %v, in %d of %d zones", shard, w.Nodes, len(zones), len(inZone))
		}
	}
	for zone, ids := range inZone {
		fewest, most := extremes(replicas, ids)
		if most-fewest > 1+one(active > smallCluster)*2*(most/slackDivisor) {
			s.Fatalf("the nodes of zone %s have from %d to %d replicas", zone, fewest, most)
		}
		fewest, most = extremes(leaders, ids)
		if most-fewest > 1+one(active > smallCluster)*(1+2*(most/slackDivisor)) {
			s.Fatalf("the nodes of zone %s lead from %d to %d shards", zone, fewest, most)
		}
	}
}

func extremes(count map[base.NodeID]int, ids []base.NodeID) (fewest, most int) {
	fewest = count[ids[0]]
	for _, id := range ids {
		fewest, most = min(fewest, count[id]), max(most, count[id])
	}
	return fewest, most
}

// disturb has a random node join, die, drain, go for good or come back. It
// spares one without which a shard would have no majority.
func (s *simulation) disturb() {
	n := &s.nodes[s.random.IntN(len(s.nodes))]
	was := *n
	switch kind := s.random.IntN(5); {
	case kind == 0 || n.State == Removed:
		s.join(1)
		return
	case n.State != Active:
		n.State, n.Live = Active, true
		return
	case kind == 1:
		n.State = Draining
	case kind == 2:
		n.State, n.Live = Dead, false
	case kind == 3:
		n.State, n.Live = Removed, false
	}
	if p := s.planner(); len(p.usable) < Copies || slices.ContainsFunc(s.assignments, func(w Assignment) bool { return !p.hasMajority(w) || !p.hasMajority(w.Settled()) }) {
		*n = was
	}
}
