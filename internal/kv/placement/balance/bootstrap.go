package balance

import (
	"cmp"
	"math"
	"slices"

	"ledgerline/internal/base"
)

// Bootstrap places the shards of a new cluster, whose nodes must all be usable. Plan
// finds nothing to do with the result, so no data moves until the nodes change.
func Bootstrap(nodes []Node, shards int) []Assignment {
	var assignments []Assignment
	for _, set := range initialSets(nodes, shards) {
		assignments = append(assignments, Assignment{Nodes: set})
	}
	for {
		edits := Plan(nodes, assignments, Limits{math.MaxInt, math.MaxInt})
		if len(edits) == 0 {
			return assignments
		}
		for shard, assignment := range edits {
			assignments[shard] = assignment.Settled()
		}
	}
}

// A set is the nodes of one shard, the preferred leader first.
type set []base.NodeID

// initialSets makes a first draft of a new cluster's assignments.
//
// The nodes are dealt, zone by zone, into pools of three to five, and a shard stays within one pool, as
// in copyset replication. So a node has at most four Raft peers however large the cluster is, and data is
// lost only if the failed disks share a pool. Leaders are assigned round-robin, which gives each pool
// shards in proportion to its size.
func initialSets(nodes []Node, shards int) []set {
	nodes = slices.Clone(nodes)
	slices.SortStableFunc(nodes, func(a, b Node) int { return cmp.Compare(a.Zone, b.Zone) })
	pools := make([][]Node, max(1, len(nodes)/Copies))
	for i, node := range nodes {
		pools[i%len(pools)] = append(pools[i%len(pools)], node)
	}
	l, load := make([]set, shards), map[base.NodeID]int{}
	for shard := range l {
		leader := nodes[shard%len(nodes)].ID
		l[shard] = set{leader}
		load[leader]++
	}
	for shard := range l {
		// Ties go to the nodes after the leader, so that a pool's leaders have different followers.
		// All of one leader's shards may get the same heir here, which Plan corrects.
		i := shard % len(nodes)
		pool, after := pools[i%len(pools)], i/len(pools)+1
		l[shard] = l[shard].fill(slices.Concat(pool[after:], pool[:after]), load)
	}
	return l
}

// fill returns s with the best of the candidates added, up to the number of
// copies: first those in a zone that it lacks, then those with the fewest
// replicas. It counts the additions in load.
func (s set) fill(candidates []Node, load map[base.NodeID]int) set {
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
