package replica

import (
	"log/slog"
	"slices"

	"ledgerline/internal/pulse"
	"ledgerline/internal/transport"
)

// The placement gives each shard's lead a home, by count. A node that is much
// busier than a peer lends it a lead, and the peer keeps that until the home is
// calm again. Nobody else takes part: loads ride on the replies to heartbeats, and
// a loan is a mark on the message that starts the borrower's election. It lasts
// for that one term, so after any failure the lead goes home as usual.
//
// The figures are percentages of a node's processor time.
const (
	// A node lends only above strainedPercent, and a lead returns only if its
	// home stays below calmPercent with it.
	strainedPercent, calmPercent = 60, 40
	// The borrower must end up marginPercent below where the lender was. To lend
	// it back, the lead's cost must have been misjudged by twice that.
	marginPercent = 10
	// maxSpeedRatio bounds how much dearer or cheaper a request is taken to be on
	// a peer. Beyond that, the two nodes are doing different kinds of work.
	maxSpeedRatio = 2

	// A lead is not what strains a node if it has fewer than leastLentRate requests
	// a second, or costs less than leastLentPercent.
	leastLentRate, leastLentPercent = 20, 1
)

// A move is a lead that could go to a peer.
type move struct {
	group    *Group
	rate     float64 // of its requests
	to       transport.NodeID
	load     load // the peer's
	homeward bool // the peer is its home
}

// cost guesses what the lead takes of a node whose load is l. It errs high, since
// following is not counted as work, and a statement takes more than a request.
func (m move) cost(l load) float64 { return m.rate * float64(l.percent) / float64(max(1, l.work)) }

// outcome returns the loads of this node and of the peer, were the lead to move.
func (m move) outcome(own load) (here, there float64) {
	cost := m.cost(own)
	costThere := min(max(m.cost(m.load), cost/maxSpeedRatio), cost*maxSpeedRatio)
	return float64(own.percent) - cost, float64(m.load.percent) + costThere
}

// choose returns the move to make, if any: the one that leaves the busier of the
// two nodes least busy, or else one that takes a lead home.
func choose(own load, moves []move) (best move, found bool) {
	lowest := float64(own.percent)
	for _, m := range moves {
		here, there := m.outcome(own)
		matters := m.rate >= leastLentRate && m.cost(own) >= leastLentPercent
		relieves := own.percent > strainedPercent && matters && there+marginPercent < float64(own.percent)
		if relieves && max(here, there) < lowest {
			best, found, lowest = m, true, max(here, there)
		} else if !found && m.homeward && there < calmPercent {
			best, found = m, true
		}
	}
	return best, found
}

// keepLending moves at most one lead at a time. Both nodes then measure afresh,
// and take part in no other move until they have.
func (h *Host) keepLending() {
	var meter gauge
	for range pulse.Every(h.ctx, loadPeriod) {
		rates := meter.read(h)
		own, told := meter.bounds()
		h.toldLoad.Store(&told)
		leads.Set(float64(len(rates)))
		if !own.known() {
			continue
		}
		var moves []move
		h.eachGroup(func(g *Group) { moves = g.appendMoves(moves, rates[g]) })
		if m, found := choose(own, moves); found {
			h.withGroup(m.group.shard, func(g *Group) { g.lend(m, own) })
		}
	}
}

// noteLeadChange withdraws what the node has said of its load.
func (h *Host) noteLeadChange() {
	leadershipChanges.Inc()
	h.leadChanges.Add(1)
	h.toldLoad.Store(nil)
}

// The methods below need g.mu.

// borrowed reports whether the replica leads because it was lent the lead.
func (g *Group) borrowed() bool { return g.state.Term == g.lentTerm }

// mayLend reports whether the replica leads, and steer has nothing to do for it.
func (g *Group) mayLend(wanted []transport.NodeID, now int64) bool {
	return g.leading() && now >= g.steering.nextHandover && g.couldElect(now) && len(g.applied.learners) == 0 &&
		(wanted[0] == g.host.self || g.borrowed())
}

func (g *Group) appendMoves(moves []move, rate float64) []move {
	wanted, now := g.host.config.Placement.Replicas(g.shard), g.host.ticks.Load()
	if !g.mayLend(wanted, now) {
		return moves
	}
	for _, node := range wanted {
		if l := g.steering.contacts[node].load; l.known() && slices.Contains(g.applied.voters, node) && g.keepsUp(node, now) {
			moves = append(moves, move{group: g, rate: rate, to: node, load: l, homeward: node == wanted[0]})
		}
	}
	return moves
}

func (g *Group) lend(m move, own load) {
	if now := g.host.ticks.Load(); g.mayLend(g.host.config.Placement.Replicas(g.shard), now) {
		slog.Info("moving a lead for load", "shard", g.shard, "to", m.to, "requests_per_second", int(m.rate),
			"percent_here", own.percent, "percent_there", m.load.percent)
		movesForLoad.Inc()
		g.handOver(m.to, now)
		g.steering.lending = !m.homeward
	}
}
