package placement

import (
	"cmp"
	"maps"
	"slices"

	"ledgerline/internal/base"
)

// A peerList is what Peers and Cover need of one view.
type peerList struct {
	view    *view
	nodes   []base.NodeID
	holders [][]base.NodeID // of the shards, each set once
}

// Peers returns the other nodes that host replicas. Those that share a shard with this one come first,
// as it has connections to them. Each part begins after this node's ID, so that no node is first
// for all. The caller must not change them.
func (m *Map) Peers() []base.NodeID { return m.listPeers().nodes }

// Cover reports whether every majority of every shard includes this node or one of the witnesses. Any three
// of a moving shard's holders may be its voters, so it allows for one holder that is neither.
func (m *Map) Cover(witnesses []base.NodeID) bool {
	for _, holders := range m.listPeers().holders {
		missing := 0
		for _, node := range holders {
			if node != m.plane.Self() && !slices.Contains(witnesses, node) && !m.Removed(node) {
				missing++
			}
		}
		if missing > 1 || missing == len(holders) {
			return false
		}
	}
	return true
}

func (m *Map) listPeers() *peerList {
	v, self := m.current.Load(), m.plane.Self()
	if cached := m.peers.Load(); cached != nil && cached.view == v {
		return cached
	}
	shares := map[base.NodeID]int{} // 1 if it shares a shard
	var holders [][]base.NodeID
	for _, assignment := range v.hosted {
		nodes := slices.Concat(assignment.Nodes, assignment.Leaving)
		slices.Sort(nodes)
		holders = append(holders, nodes)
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
	slices.SortFunc(holders, slices.Compare)
	list := &peerList{v, nodes, slices.CompactFunc(holders, slices.Equal)}
	m.peers.Store(list)
	return list
}
