package placement

import (
	"cmp"
	"slices"

	"ledgerline/internal/control"
	"ledgerline/internal/transport"
)

// lay places the shards of a new cluster.
//
// The nodes are dealt, zone by zone, into pools of three to five, and a shard
// stays within one pool. So a node speaks Raft to at most four others however
// large the cluster, and data is lost only if the failed disks share a pool.
// Nodes take turns to lead, which gives each pool shards in proportion to its size.
func lay(nodes []control.Node, shards int) layout {
	nodes = slices.Clone(nodes)
	slices.SortStableFunc(nodes, func(a, b control.Node) int { return cmp.Compare(a.Zone, b.Zone) })
	pools := make([][]control.Node, max(1, len(nodes)/copies))
	for i, node := range nodes {
		pools[i%len(pools)] = append(pools[i%len(pools)], node)
	}
	l, load := make(layout, shards), map[transport.NodeID]int{}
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
func (s set) fill(candidates []control.Node, load map[transport.NodeID]int) set {
	s = slices.Clone(s)
	for len(s) < copies {
		var free []control.Node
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
		best := slices.MinFunc(free, func(a, b control.Node) int {
			return cmp.Or(inZone[a.Zone]-inZone[b.Zone], load[a.ID]-load[b.ID])
		})
		s = append(s, best.ID)
		load[best.ID]++
	}
	return s
}
