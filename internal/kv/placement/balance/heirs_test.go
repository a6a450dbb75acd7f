package balance

import (
	"slices"
	"testing"

	"ledgerline/internal/base"
)

// checkHeirs checks that no node would inherit more than half of another's shards, rounded up.
func (s *simulation) checkHeirs() {
	s.Helper()
	led, inherited := map[base.NodeID]int{}, map[[2]base.NodeID]int{}
	for _, w := range s.assignments {
		led[w.Nodes[0]]++
		inherited[[2]base.NodeID(w.Nodes)]++
	}
	for pair, shards := range inherited {
		if shards > (led[pair[0]]+1)/2 {
			s.Fatalf("of %d nodes, node %d would inherit %d of the %d shards of node %d", len(s.nodes), pair[1], shards, led[pair[0]], pair[0])
		}
	}
}

func TestANodesShardsHaveSeveralHeirs(t *testing.T) {
	for _, size := range []struct{ nodes, shards int }{{3, 4}, {3, 12}, {4, 16}, {5, 64}, {9, 36}, {11, 44}, {400, 800}} {
		for _, zones := range []int{1, 3} {
			s := simulate(t, size.nodes, zones, size.shards, 0)
			s.checkHeirs()
			s.join(2)
			s.settle()
			s.checkHeirs()
			s.nodes[0].State, s.nodes[0].Live = Dead, false
			s.settle()
			s.checkHeirs()
		}
	}
}

// Earlier releases founded clusters in which each node has one heir.
func TestSpreadingHeirsMovesNoReplicaAndNoLeader(t *testing.T) {
	s := simulate(t, 90, 3, 360, 0)
	for _, w := range s.assignments {
		slices.Sort(w.Nodes[1:])
	}
	if copied := s.settle(); copied > 0 || s.transferred > 0 {
		t.Errorf("%d replicas and %d leaders have moved", copied, s.transferred)
	}
	s.checkHeirs()
}
