package replica

import (
	"slices"

	"ledgerline/internal/base"
)

// A node that has just started is behind. Until it catches up, its shards have in effect one copy fewer,
// and it would be a slow leader. A follower cannot tell its lag from Raft's messages. So it asks the
// leader for its applied index, and repeats that until it reaches the answer promptly.

const (
	// maxLagTicks is how soon after the answer the replica must reach it.
	maxLagTicks = 5
	// startTicks is how long live peers may take to send recovery responses and elect a leader.
	startTicks = 30
)

// A catchUp tracks a replica's progress toward its leader's applied index, after the node starts.
type catchUp struct {
	target uint64 // an index that the leader had applied; 0 until it has answered
	setAt  int64  // the tick at which target was set
	ledAt  int64  // the last tick at which there was a leader
	stuck  bool   // it has been unable to go on, so the node's other replicas no longer wait for it
}

// Starting reports whether the node should lead nothing yet, because replicas that it started with are
// still catching up. One that has had no leader to follow, or could not apply anything, is not waited for.
func (h *Host) Starting() bool { return h.catchingUp.Load() > 0 }

// Behind reports whether a replica is broken, or has not caught up since the node started. Stopping
// another node now could stall its shard, or lose it. One that has no leader to follow counts only if it
// has lost data. One that is not a voter yet does not, since no majority needs it.
func (h *Host) Behind() (behind bool) {
	now := h.ticks.Load()
	h.eachGroup(func(g *Group) {
		c := g.catchUp
		behind = behind || g.failure.broken || c != nil && (g.state.LostData || now-c.ledAt < startTicks)
	})
	return behind
}

// The methods below need g.mu.

func (g *Group) beginCatchUp() {
	g.catchUp = new(catchUp)
	g.host.catchingUp.Add(1)
}

// noteCatchUpTarget takes the target from a recovery response, if that is the leader's.
func (g *Group) noteCatchUpTarget(from base.NodeID, r recoveryResponse) {
	if c := g.catchUp; c != nil && c.target == 0 && from == g.Leader() {
		c.target, c.setAt = r.applied.index, g.host.ticks.Load()
	}
}

func (g *Group) tickCatchUp(now int64) {
	c := g.catchUp
	if c == nil {
		return
	}
	if g.Leader() != 0 || g.phase == rebuilding {
		c.ledAt = now
	}
	arrived := c.target != 0 && g.applied.index >= c.target && g.recovered()
	stuck := now-c.ledAt >= startTicks || g.failure.broken || g.host.config.Full() || g.host.stalled.Load()
	newcomer := g.recovery != nil && g.recovery.voters != nil && !slices.Contains(g.recovery.voters, g.host.self)
	done := g.phase == dormant || newcomer || g.leading() || arrived && now-c.setAt <= maxLagTicks
	if !c.stuck && (stuck || done) {
		c.stuck = true
		g.host.catchingUp.Add(-1)
	}
	switch {
	case done:
		g.catchUp = nil
	case (arrived || c.target == 0) && g.Leader() != 0 && g.Leader() != g.host.self:
		c.target = 0
		g.requestFrom(g.Leader(), 0)
	}
}
