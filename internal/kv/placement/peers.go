package placement

import (
	"cmp"
	"maps"
	"slices"

	"ledgerline/internal/base"
)

// A peerList is the result of Peers for one view.
type peerList struct {
	view  *view
	nodes []base.NodeID
}

// Peers returns the other nodes that host replicas. Those that share a shard with this one come first,
// as it has connections to them. Each part begins after this node's ID, so that no node is first
// for all. The caller must not change them.
func (m *Map) Peers() []base.NodeID {
	v, self := m.current.Load(), m.plane.Self()
	if cached := m.peers.Load(); cached != nil && cached.view == v {
		return cached.nodes
	}
	shares := map[base.NodeID]int{} // 1 if it shares a shard
	for _, assignment := range v.hosted {
		nodes := slices.Concat(assignment.Nodes, assignment.Leaving)
		shared := 0
		if slices.Contains(nodes, self) {
			shared = 1
		}
		for _, node := range nodes {
			if node != self && v.states[node] != Removed {
				shares[node] = max(shares[node], shared)
			}
		}
	}
	nodes := slices.SortedFunc(maps.Keys(shares), func(a, b base.NodeID) int {
		return cmp.Or(shares[b]-shares[a], cmp.Compare(a-self, b-self)) // IDs are unsigned, and wrap around
	})
	m.peers.Store(&peerList{v, nodes})
	return nodes
}
