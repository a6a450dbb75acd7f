package replica

import "ledgerline/internal/transport"

// A node that starts is behind. Until it has caught up, its shards have in
// effect one copy fewer, and it would be a slow leader. A follower cannot tell
// from Raft's messages how far behind it is, so it asks its leader what that
// has applied, and goes on asking until it gets there soon after an answer.

const (
	// lapTicks is how soon.
	lapTicks = 5
	// startTicks is how long peers that are up take to report, and to elect.
	startTicks = 30
)

// A catchUp is a replica's pursuit of its leader, after the node has started.
type catchUp struct {
	goal  uint64 // an index that the leader had applied; 0 until it has said
	setAt int64  // the tick of that
	ledAt int64  // the last tick at which there was a leader
}

// Starting reports whether replicas that this node started with are still
// catching up. Stopping another node now could stall their shards. One that has
// no leader to follow or cannot apply anything is not waited for.
func (h *Host) Starting() bool { return h.catchingUp.Load() > 0 }

// The methods below need g.mu.

func (g *Group) beginCatchUp() {
	g.catchUp = new(catchUp)
	g.host.catchingUp.Add(1)
}

// noteGoal takes a peer's report.
func (g *Group) noteGoal(from transport.NodeID, r report) {
	if c := g.catchUp; c != nil && c.goal == 0 && from == g.Leader() {
		c.goal, c.setAt = r.applied.index, g.host.ticks.Load()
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
	arrived := c.goal != 0 && g.applied.index >= c.goal && g.recovered()
	hopeless := now-c.ledAt >= startTicks || g.phase == dormant || g.broken || g.host.config.Full() || g.host.stalled.Load()
	switch {
	case hopeless, g.leading(), arrived && now-c.setAt <= lapTicks:
		g.catchUp = nil
		g.host.catchingUp.Add(-1)
	case (arrived || c.goal == 0) && g.Leader() != 0 && g.Leader() != g.host.self:
		c.goal = 0
		g.ask(g.Leader(), 0)
	}
}
