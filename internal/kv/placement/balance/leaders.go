package balance

import (
	"slices"

	"ledgerline/internal/base"
)

// A transfer takes the role of one shard's preferred leader away from a node.
type transfer struct {
	shard int
	from  *host
}

// balanceLeaders changes preferred leaders until no node leads two more shards than another that it could
// pass one to. It waits for replicas to stop moving, since that would undo its work.
//
// A node can pass a leadership only to a peer, which may have its share already. So leaderships move
// along a chain, in which only the counts at the two ends change.
func (p *planner) balanceLeaders() {
	if p.moves > 0 || len(p.usable) == 0 {
		return
	}
	led := map[*host][]int{}
	for shard, w := range p.assignments {
		if p.atRest(w) {
			led[p.hosts[w.Nodes[0]]] = append(led[p.hosts[w.Nodes[0]]], shard)
		}
	}
	byLeaders := func(a, b *host) int { return a.leaders - b.leaders }
	fewest := slices.MinFunc(p.usable, byLeaders).leaders
	for level := slices.MaxFunc(p.usable, byLeaders).leaders; level >= fewest+2; level-- {
		for len(p.edits) < p.limits.Total && p.shiftLeader(level, led) {
		}
		if len(p.edits) > 0 {
			return // the next plan goes on from this level
		}
	}
}

// shiftLeader looks for the shortest chain from a node that leads at least level shards
// to one with two fewer, and reports whether it found one.
func (p *planner) shiftLeader(level int, led map[*host][]int) bool {
	var queue []*host
	reached := map[*host]transfer{}
	for _, h := range p.usable {
		if h.leaders >= level {
			queue, reached[h] = append(queue, h), transfer{}
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		from := queue[0]
		for _, shard := range led[from] {
			if _, edited := p.edits[shard]; edited {
				continue
			}
			for _, id := range p.assignments[shard].Nodes[1:] {
				to := p.hosts[id]
				if _, seen := reached[to]; seen {
					continue
				}
				queue, reached[to] = append(queue, to), (transfer{shard, from})
				if to.leaders <= level-2 {
					p.applyChain(to, reached)
					return true
				}
			}
		}
	}
	return false
}

// applyChain makes the transfers of the chain that ends at a node.
func (p *planner) applyChain(to *host, reached map[*host]transfer) {
	for step := reached[to]; step.from != nil; to, step = step.from, reached[step.from] {
		others := without(slices.Clone(p.assignments[step.shard].Nodes), to.ID)
		p.edit(step.shard, Assignment{Nodes: append([]base.NodeID{to.ID}, others...)})
	}
}
