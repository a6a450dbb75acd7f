package clock

import (
	"testing"

	"ledgerline/internal/base"
)

// A node has a few rounds in flight at most, so its callers bound what the time costs it.
func TestNoNodeHasManyCallersInALargeCluster(t *testing.T) {
	isMember := func(node base.NodeID) bool { return node <= maxMembers }
	for nodes, most := range map[base.NodeID]int{50: 12, 72: 15, 200: 18, 400: 31} {
		callers := map[base.NodeID]int{} // those of 0 call the members
		for node := range nodes {
			callers[firstOfGroup(node+1, newSchedule(int(nodes)).groupSize, isMember)]++
		}
		for node, count := range callers {
			if count > most {
				t.Errorf("of %d nodes, %d call node %d", nodes, count, node)
			}
		}
	}
}
