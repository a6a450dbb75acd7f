package balance

import (
	"cmp"
	"math"
	"slices"

	"ledgerline/internal/transport"
)

// Found places the shards of a new cluster, whose nodes must all be usable. Plan
// finds nothing to do with the result, so no data moves until the nodes change.
func Found(nodes []Node, shards int) []Wish {
	var wishes []Wish
	for _, set := range lay(nodes, shards) {
		wishes = append(wishes, Wish{Nodes: set})
	}
	for {
		edits := Plan(nodes, wishes, Limits{math.MaxInt, math.MaxInt})
		if len(edits) == 0 {
			return wishes
		}
		for shard, wish := range edits {
			wishes[shard] = wish.Settled()
		}
	}
}

// A set is the nodes of one shard, the home leader first.
type set []transport.NodeID

// lay makes the first draft of a new cluster's wishes.
//
// The nodes are dealt, zone by zone, into pools of three to five, and a shard
// stays within one pool. So a node speaks Raft to at most four others however
// large the cluster, and data is lost only if the failed disks share a pool.
// Nodes take turns to lead, which gives each pool shards in proportion to its size.
func lay(nodes []Node, shards int) []set {
	nodes = slices.Clone(nodes)
	slices.SortStableFunc(nodes, func(a, b Node) int { return cmp.Compare(a.Zone, b.Zone) })
	pools := make([][]Node, max(1, len(nodes)/Copies))
	for i, node := range nodes {
		pools[i%len(pools)] = append(pools[i%len(pools)], node)
	}
	l, load := make([]set, shards), map[transport.NodeID]int{}
	for shard := range l {
		leader := nodes[shard%len(nodes)].ID
		l[shard] = set{leader}
		load[leader]++
	}
	for shard := range l {
		// Ties go to the nodes after the leader, so that when a node fails its
		// shards do not all fall to the same two.
		i := shard % len(nodes)
		pool, after := pools[i%len(pools)], i/len(pools)+1
		l[shard] = l[shard].fill(slices.Concat(pool[after:], pool[:after]), load)
	}
	return l
}

// fill returns s with the best of the candidates added, up to the number of
// copies: first those in a zone that it lacks, then those with the fewest
// replicas. It counts the additions in load.
func (s set) fill(candidates []Node, load map[transport.NodeID]int) set {
	s = slices.Clone(s)
	for len(s) < Copies {
		var free []Node
		inZone := map[string]int{}
		for _, node := range candidates {
			if slices.Contains(s, node.ID) {
				inZone[node.Zone]++
			} else {
				free = append(free, node)
			}
		}
		if len(free) == 0 {
			break
		}
		best := slices.MinFunc(free, func(a, b Node) int {
			return cmp.Or(inZone[a.Zone]-inZone[b.Zone], load[a.ID]-load[b.ID])
		})
		s = append(s, best.ID)
		load[best.ID]++
	}
	return s
}
