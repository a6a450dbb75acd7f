package replica

import (
	"slices"
	"time"

	"ledgerline/internal/transport"
)

const (
	// resignTimeout bounds a stopping node's wait for its successors. It allows
	// for one that has yet to prove steady, and for a handover that fails once.
	resignTimeout = 4 * time.Second
	resignPoll    = 5 * time.Millisecond
	// electedTicks is how long a successor may take to be heard of as leader.
	electedTicks = 5
)

// Resign hands over every lead that a peer can take, so that stopping this node
// costs no election. It returns once they have moved, or no peer is left that
// could take one, as when all are stopping. The node should be unfit by then, or
// leads may come back.
func (h *Host) Resign() {
	handedOver := map[*Group]int64{} // at which tick
	for end := time.Now().Add(resignTimeout); time.Now().Before(end); time.Sleep(resignPoll) {
		now, waiting := h.ticks.Load(), false
		h.eachGroup(func(g *Group) {
			at, tried := handedOver[g]
			if g.Leader() != h.self {
				waiting = waiting || tried && g.Leader() == 0 && now-at <= electedTicks
				return
			}
			if to := g.heir(now); to != 0 && g.leading() && (!tried || now-at > electionTicks) {
				g.handOver(to, now)
				handedOver[g] = now
			}
			waiting = waiting || g.mayFindHeir(now)
		})
		if !waiting {
			return
		}
	}
}

// The methods below need g.mu.

// heir returns the voter that should lead once this node has gone, or 0.
func (g *Group) heir(now int64) transport.NodeID {
	return g.firstAble(slices.Concat(g.host.config.Placement.Replicas(g.shard), g.applied.voters), now)
}

// mayFindHeir reports whether another voter says that it can lead, or has had no
// time to say so in this term.
func (g *Group) mayFindHeir(now int64) bool {
	return slices.ContainsFunc(g.applied.voters, func(node transport.NodeID) bool {
		if !g.steering.present(node, now) {
			return node != g.host.self && now-g.steering.began <= silentTicks
		}
		return g.steering.contacts[node].willing
	})
}
