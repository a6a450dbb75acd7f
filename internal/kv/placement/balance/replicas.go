package balance

import (
	"cmp"
	"slices"

	"ledgerline/internal/base"
)

// A move takes a shard's replica from one node to another.
type move struct {
	shard    int
	from, to *host // from is nil if the shard only gains a copy
	cost     cost
}

// A cost ranks moves, by its first part that differs.
type cost [7]int

// costOf returns the cost of a move; the lowest is chosen.
func (p *planner) costOf(w Assignment, from, to *host) cost {
	var surplus, zonesLost int
	zonesLost = p.inZone(w, to.Zone, from)
	if from != nil {
		surplus, zonesLost = from.replicas, zonesLost-p.inZone(w, from.Zone, from)
	}
	return cost{
		one(p.overloaded(to)),
		zonesLost,
		one(!slices.Contains(w.Leaving, to.ID)), // it may have the data still
		// A move that is not from above the band to below it may call for another.
		2*one(to.replicas >= p.band.high) + one(to.replicas >= p.band.low) + 2*one(surplus <= p.band.low) + one(surplus <= p.band.high) +
			max(0, to.replicas-max(p.band.high, to.band.high)+1),
		p.peersGained(w, from, to),
		to.replicas - surplus,
		to.moves + one(from != nil && from.ID == w.Nodes[0]), // a leader has to transfer its leadership first
	}
}

func one(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

// inZone counts a shard's replicas in a zone, not counting one node's.
func (p *planner) inZone(w Assignment, zone string, except *host) (count int) {
	for _, id := range w.Nodes {
		h := p.hosts[id]
		count += one(h != except && h.Zone == zone)
	}
	return count
}

// peersGained returns by how much a move raises the number of pairs of nodes
// that share a shard.
func (p *planner) peersGained(w Assignment, from, to *host) (pairs int) {
	for _, id := range w.Nodes {
		if from == nil || id != from.ID {
			pairs += one(to.shared[id] == 0) - one(from != nil && from.shared[id] == 1)
		}
	}
	return pairs
}

// consider makes best the cheaper of itself and a move.
func (p *planner) consider(best *move, shard int, from, to *host) {
	if c := p.costOf(p.assignments[shard], from, to); best.to == nil || slices.Compare(c[:], best.cost[:]) < 0 {
		*best = move{shard, from, to, c}
	}
}

// start makes a move, unless the limits forbid it. The move then waits for a later plan, because taking
// the next best one now would cost more Raft peers or more moves.
func (p *planner) start(m move) (started bool) {
	old := p.assignments[m.shard]
	w := p.moved(old, m.from, m.to)
	// A move in flight may always be redirected.
	started = len(p.involvedIn(old)) > 0 || p.fits(w)
	if started {
		p.edit(m.shard, w)
	}
	return started
}

// repair replaces the replicas of nodes that should have none, and adds those
// that shards lack. It reports whether some must wait for the limits.
func (p *planner) repair() (waiting bool) {
	// Lost replicas are replaced before those that are only being drained.
	for _, lost := range []bool{true, false} {
		for shard, w := range p.assignments {
			from := p.unwanted(w)
			if from == nil && (w.Moving() || len(w.Nodes) >= min(Copies, p.active)) || lost != (from == nil || !from.Live) {
				continue
			}
			if _, edited := p.edits[shard]; !edited {
				waiting = !p.replace(shard, from) || waiting
			}
		}
	}
	return waiting
}

// unwanted returns the node that most needs to leave a shard, of those that may
// now, or nil.
func (p *planner) unwanted(w Assignment) (worst *host) {
	nodes := w.Nodes
	if w.Moving() {
		nodes = w.Arriving
	}
	for _, id := range nodes {
		if h := p.hosts[id]; (h.State != Active || h.Unfit && w.Moving()) && (worst == nil || cmp.Or(one(worst.Live)-one(h.Live), int(h.State)-int(worst.State)) > 0) {
			worst = h
		}
	}
	return worst
}

// replace finds a shard another node. It returns false if that must wait for the limits.
func (p *planner) replace(shard int, from *host) bool {
	w := p.assignments[shard]
	switch {
	case w.Moving():
	case !p.hasMajority(w):
		return true
	case p.moves >= p.limits.Total:
		return false
	}
	var best move
	for _, to := range p.usable {
		if !slices.Contains(w.Nodes, to.ID) {
			p.consider(&best, shard, from, to)
		}
	}
	switch {
	case best.to != nil:
		return p.start(best)
	case from != nil && from.State == Removed && len(w.Nodes) > 1:
		// Only a removed node is dropped without a replacement. Any other may yet return.
		p.edit(shard, p.moved(w, from, nil))
	}
	return true
}

// spanZones moves replicas that share a zone to one that their shard lacks.
func (p *planner) spanZones() {
	for shard, w := range p.assignments {
		if p.moves >= p.limits.Total || p.span(w) >= min(len(w.Nodes), p.zones) || !p.atRest(w) {
			continue
		}
		var best move
		for _, id := range w.Nodes {
			from := p.hosts[id]
			if p.inZone(w, from.Zone, from) == 0 {
				continue
			}
			for _, to := range p.usable {
				if !p.overloaded(to) && p.inZone(w, to.Zone, nil) == 0 {
					p.consider(&best, shard, from, to)
				}
			}
		}
		if best.to != nil {
			p.start(best)
		}
	}
}

// span counts the zones of a shard.
func (p *planner) span(w Assignment) (zones int) {
	for i, id := range w.Nodes {
		same := func(earlier base.NodeID) bool { return p.hosts[earlier].Zone == p.hosts[id].Zone }
		zones += one(!slices.ContainsFunc(w.Nodes[:i], same))
	}
	return zones
}

// balanceReplicas brings nodes into their bands, the emptiest first.
func (p *planner) balanceReplicas() {
	outside := func(h *host) bool {
		return h.replicas < max(p.band.low, h.band.low) || h.replicas > min(p.band.high, h.band.high)
	}
	if !slices.ContainsFunc(p.usable, outside) {
		return
	}
	receivers := slices.Clone(p.usable)
	slices.SortStableFunc(receivers, func(a, b *host) int { return a.replicas - b.replicas })
	// Those within the band get only what those below it will not need.
	var wanting bool
	for _, to := range receivers {
		if wanting && to.replicas >= p.band.low {
			return
		}
		for p.moves < p.limits.Total && to.replicas < max(p.band.high, to.band.high) {
			best := p.bestFor(to)
			if best.to == nil {
				break
			}
			wanting = wanting || to.replicas < p.band.low
			if !p.start(best) || to.replicas == p.band.low {
				break
			}
		}
	}
}

// bestFor returns the best move that improves the balance by giving a node a replica.
func (p *planner) bestFor(to *host) (best move) {
	for shard, w := range p.assignments {
		for _, id := range w.Nodes {
			from, within := p.hosts[id], p.band
			if from.Zone == to.Zone {
				within = to.band
			}
			if within.improves(from.replicas, to.replicas) && p.atRest(w) && !slices.Contains(w.Nodes, to.ID) &&
				p.inZone(w, to.Zone, from) <= p.inZone(w, from.Zone, from) {
				p.consider(&best, shard, from, to)
			}
		}
	}
	return best
}
