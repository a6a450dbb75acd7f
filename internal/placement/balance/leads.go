package balance

import (
	"slices"

	"ledgerline/internal/transport"
)

// A handover passes one shard's lead from a node.
type handover struct {
	shard int
	from  *host
}

// evenLeads changes home leaders until no node leads two more than another that
// it could pass one to. It waits for replicas to stop moving, which would undo it.
//
// A node can pass a lead only to a peer, and that peer may have its share already.
// So a lead is passed along a chain, in which all but the ends keep their count.
func (p *planner) evenLeads() {
	if p.moves > 0 || len(p.usable) == 0 {
		return
	}
	led := map[*host][]int{}
	for shard, w := range p.wishes {
		if p.atRest(w) {
			led[p.hosts[w.Nodes[0]]] = append(led[p.hosts[w.Nodes[0]]], shard)
		}
	}
	byLeads := func(a, b *host) int { return a.leads - b.leads }
	fewest := slices.MinFunc(p.usable, byLeads).leads
	for level := slices.MaxFunc(p.usable, byLeads).leads; level >= fewest+2; level-- {
		for len(p.edits) < p.limits.Total && p.passLead(level, led) {
		}
		if len(p.edits) > 0 {
			return // the next plan goes on from this level
		}
	}
}

// passLead looks for the shortest chain from a node with at least so many leads
// to one with two fewer, and reports whether it found one.
func (p *planner) passLead(level int, led map[*host][]int) bool {
	var queue []*host
	reached := map[*host]handover{}
	for _, h := range p.usable {
		if h.leads >= level {
			queue, reached[h] = append(queue, h), handover{}
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		from := queue[0]
		for _, shard := range led[from] {
			if _, edited := p.edits[shard]; edited {
				continue
			}
			for _, id := range p.wishes[shard].Nodes[1:] {
				to := p.hosts[id]
				if _, seen := reached[to]; seen {
					continue
				}
				if queue, reached[to] = append(queue, to), (handover{shard, from}); to.leads <= level-2 {
					p.handOver(to, reached)
					return true
				}
			}
		}
	}
	return false
}

// handOver makes the handovers of the chain that ends at a node.
func (p *planner) handOver(to *host, reached map[*host]handover) {
	for step := reached[to]; step.from != nil; to, step = step.from, reached[step.from] {
		others := without(slices.Clone(p.wishes[step.shard].Nodes), to.ID)
		p.edit(step.shard, Wish{Nodes: append([]transport.NodeID{to.ID}, others...)})
	}
}
