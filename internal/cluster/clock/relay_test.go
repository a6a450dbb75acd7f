package clock

import (
	"testing"

	"ledgerline/internal/base"
)

// A node has a few rounds in flight at most, so its callers bound what the time costs it.
func TestNoNodeHasManyCallersInALargeCluster(t *testing.T) {
	isMember := func(node base.NodeID) bool { return node <= maxMembers }
	for nodes, most := range map[base.NodeID]int{50: 12, 72: 15, 200: 31, 400: 57} {
		callers := map[base.NodeID]int{} // those of 0 call the members
		s := newSchedule(int(nodes))
		for node := range nodes {
			asked := s.relaysOf(node+1, isMember)
			callers[asked[0]]++
			if asked[1] != 0 {
				callers[asked[1]]++
			}
		}
		for node, count := range callers {
			if count > most {
				t.Errorf("of %d nodes, %d call node %d", nodes, count, node)
			}
		}
	}
}
