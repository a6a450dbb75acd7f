package replica

import (
	"slices"
	"time"

	"ledgerline/internal/base"
)

const (
	// resignTimeout bounds a stopping node's wait for its successors. It allows for one that must first
	// keep up for steadyTicks, and for a transfer that fails once.
	resignTimeout = 4 * time.Second
	resignPoll    = 5 * time.Millisecond
	// electedTicks is how long this node waits to hear from a successor as the new leader.
	electedTicks = 5
	// minWaitTicks is how long it waits although no peer says that it can lead. What a peer has said may be
	// a few ticks old, and a busy or newly started one is unable for a moment.
	minWaitTicks = 6
)

// Resign transfers every leadership that a peer can take, so that stopping this node costs no election
// timeout. It returns once they have moved, or once no peer could take one, as when all are stopping. The
// node should be unfit by then, or leaderships may come back.
func (h *Host) Resign() {
	transferredAt := map[*Group]int64{} // at which tick
	began := h.ticks.Load()
	for end := time.Now().Add(resignTimeout); time.Now().Before(end); time.Sleep(resignPoll) {
		now, waiting := h.ticks.Load(), false
		h.eachGroup(func(g *Group) {
			at, tried := transferredAt[g]
			if g.Leader() != h.self {
				waiting = waiting || tried && g.Leader() == 0 && now-at <= electedTicks
				return
			}
			if to := g.leadership.successorOnStop(now); to != 0 && g.leading() && (!tried || now-at > electionTicks) {
				g.leadership.transferTo(to, now)
				transferredAt[g] = now
			}
			waiting = waiting || g.leadership.mayFindSuccessor(now) || len(g.applied.voters) > 1 && now-began <= minWaitTicks
		})
		if !waiting {
			return
		}
	}
}

// successorOnStop returns the voter that should lead once this node has gone, or 0.
func (l *leadership) successorOnStop(now int64) base.NodeID {
	g := l.group
	return l.firstAble(slices.Concat(g.host.config.Placement.Replicas(g.shard), g.applied.voters), now)
}

// mayFindSuccessor reports whether another voter says that it can lead, or has had no
// time to say so in this term.
func (l *leadership) mayFindSuccessor(now int64) bool {
	return slices.ContainsFunc(l.group.applied.voters, func(node base.NodeID) bool {
		if !l.present(node, now) {
			return node != l.group.host.self && now-l.began <= silentTicks
		}
		return l.followers[node].able
	})
}
