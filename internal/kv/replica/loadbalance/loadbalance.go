// Package loadbalance is the policy of load-based leadership transfer: it decides
// which leadership, if any, a busy node should transfer to a Raft peer. It has no
// clock and does no I/O. Package replica measures the loads and makes the transfers.
//
// Under steady traffic the transfers come to an end: a leadership does not move
// back and forth.
package loadbalance

import (
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
)

// The percentages are of a node's CPU time.
const (
	// A node sheds a leadership only above busyPercent. A leadership returns to its
	// preferred leader only if that node would stay below calmPercent with it.
	busyPercent, calmPercent = 60, 40
	// The receiver must end up marginPercent below where the sender was. So a transfer
	// is reversed only if its cost was misjudged by twice that.
	marginPercent = 10
	// maxSpeedRatio bounds how much more or less a request is assumed to cost on a
	// peer. A larger ratio means that the two nodes do different kinds of work.
	maxSpeedRatio = 2

	// A leadership is not worth moving if it serves fewer than minRate requests a
	// second, or costs less than minCostPercent.
	minRate, minCostPercent = 20, 1

	// historyLength is how many consecutive measurements make a node's load known.
	historyLength = 2
)

// A Load says how busy a node is. The zero Load means that this is not known.
type Load struct {
	Percent uint32 // of its CPU time; at least 1
	Work    uint32 // client statements and requests to the shards that it leads, per second
}

// Known reports whether l holds a measurement.
func (l Load) Known() bool { return l.Percent > 0 }

// Wire implements wire.Message.
func (l *Load) Wire(c *wire.Codec) {
	wire.Uint(c, &l.Percent)
	wire.Uint(c, &l.Work)
}

// A History holds a node's latest loads, the newest last.
type History []Load

// Add records a measurement, and drops those that are no longer needed.
func (h *History) Add(l Load) {
	*h = append(*h, l)
	*h = (*h)[max(0, len(*h)-historyLength):]
}

// Bounds returns the lowest and the highest of the latest loads. A node judges itself by
// the lowest and advertises the highest, so that a short burst or lull moves nothing.
func (h History) Bounds() (lowest, highest Load) {
	if len(h) < historyLength {
		return Load{}, Load{}
	}
	byPercent := func(a, b Load) int { return int(a.Percent) - int(b.Percent) }
	return slices.MinFunc(h, byPercent), slices.MaxFunc(h, byPercent)
}

// A Transfer is a leadership that this node could give to a peer.
type Transfer struct {
	Shard       base.ShardID
	Rate        float64 // the shard's requests per second
	To          base.NodeID
	Load        Load // the peer's
	ToPreferred bool // the peer is the shard's preferred leader
}

// cost estimates the CPU percentage that the leadership takes on a node with load l. It
// errs high: a follower's work is not counted, and a statement costs more than a request.
func (t Transfer) cost(l Load) float64 { return t.Rate * float64(l.Percent) / float64(max(1, l.Work)) }

// outcome predicts the loads of this node and of the peer after the transfer.
func (t Transfer) outcome(own Load) (here, there float64) {
	cost := t.cost(own)
	costThere := min(max(t.cost(t.Load), cost/maxSpeedRatio), cost*maxSpeedRatio)
	return float64(own.Percent) - cost, float64(t.Load.Percent) + costThere
}

// Choose returns the transfer to make, if any: the one that leaves the busier of the two nodes least
// busy, or else one that returns a leadership to its preferred leader.
func Choose(own Load, candidates []Transfer) (best Transfer, found bool) {
	lowest := float64(own.Percent)
	for _, t := range candidates {
		here, there := t.outcome(own)
		matters := t.Rate >= minRate && t.cost(own) >= minCostPercent
		relieves := own.Percent > busyPercent && matters && there+marginPercent < float64(own.Percent)
		if relieves && max(here, there) < lowest {
			best, found, lowest = t, true, max(here, there)
		} else if !found && t.ToPreferred && there < calmPercent {
			best, found = t, true
		}
	}
	return best, found
}
