package replica

import (
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3"

	"ledgerline/internal/base"
)

// With hundreds of groups, heartbeats would be most of a node's work. So a leader whose group is as it should be
// quiesces it: a heartbeat says after how many ticks the next will come, and until then no replica ticks Raft.
// Entries are replicated as usual. Two nodes that share a quiescent group exchange a batch at every tick, even an
// empty one, which stands in for the heartbeats.
//
// Quiescence ends early if that batch is missed, the leader's node is unfit, an entry is slow to commit, or a
// member recovers or campaigns. So a failed node is replaced as soon as ever. Anything else, such as a new
// placement, is noticed at most maxQuiescentTicks late. Raft's safety does not rest on ticks.

const (
	// A group quiesces for one tick for every groupsPerTick on its node.
	groupsPerTick     = 64
	maxQuiescentTicks = goneTicks - silentTicks
)

// A quiescence is a group's part in that. The group's lock guards it, but skipUntil may be read without.
type quiescence struct {
	skipUntil atomic.Int64 // the ticks before this one need not even look at the group
	until     int64        // the tick at which Raft is ticked again

	// At a leader:
	tickedAt int64  // when Raft was last ticked
	proposed uint64 // the log's last index, when a tick last looked
}

// quiescentTicks returns for how long a group that this node leads may quiesce now, or 0. It also keeps the
// failure detector watching the peers of quiescent groups.
func (h *Host) quiescentTicks(now int64) int64 {
	ticks := min(h.hosted.Load()/groupsPerTick, maxQuiescentTicks)
	for _, p := range *h.peers.list.Load() {
		if now <= p.quiescentUntil.Load() && p.isMissed(now) {
			ticks = 0
		}
	}
	if ticks < 2 || h.lastFit.Load() != now || h.stopping.Load() {
		return 0
	}
	return ticks
}

func (p *peer) isMissed(now int64) bool {
	return p.set.transport.Suspects(p.id) || now-p.heardAt.Load() > silentTicks
}

// tickGroups ticks the groups that need it.
func (h *Host) tickGroups(now int64) {
	delayed, pause := h.config.Transport.MidFrame(), h.quiescentTicks(now)
	quiescent := 0
	for _, g := range *h.groups.Load() {
		if g != nil && (pause > 0 && now < g.quiescence.skipUntil.Load() || g.tickUnlessQuiescent(now, pause, delayed)) {
			quiescent++
		}
	}
	h.quiescent.Store(int64(quiescent))
}

// Quiescent returns how many of this node's replicas the last tick has found quiescent.
func (h *Host) Quiescent() int { return int(h.quiescent.Load()) }

func (g *Group) tickUnlessQuiescent(now, pause int64, delayed []base.NodeID) (quiescent bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	q := &g.quiescence
	quiescent = g.staysQuiescent(now, pause)
	q.proposed = g.logEnd().index
	if !quiescent {
		g.renewQuiescence(now, pause)
		g.assumeHeartbeats(delayed)
		g.tick(now)
		return false
	}
	g.tickBatch(now)
	if g.applied.index >= g.state.Commit && g.unrecorded == 0 && (g.role != raft.StateLeader || g.state.Commit == q.proposed) {
		q.skipUntil.Store(q.until)
	}
	return true
}

// The methods below need g.mu.

func (g *Group) staysQuiescent(now, pause int64) bool {
	switch {
	case now >= g.quiescence.until || g.failure.broken:
		return false
	case g.role == raft.StateLeader:
		return pause > 0 && g.state.Commit >= g.quiescence.proposed
	}
	return !g.host.peers.get(g.Leader()).isMissed(now)
}

// unquiesce has the next tick reach Raft.
func (g *Group) unquiesce() {
	g.quiescence.until = 0
	g.quiescence.skipUntil.Store(0)
}

// renewQuiescence comes before a tick of Raft. At a leader it decides what that tick's heartbeats say.
func (g *Group) renewQuiescence(now, pause int64) {
	q, l := &g.quiescence, &g.leadership
	answered := 0
	for node, c := range l.followers {
		if c.heard >= q.tickedAt {
			answered++
		}
		if c.heard >= q.tickedAt && q.until != 0 { // since then its node has answered for it
			c.heard = max(c.heard, g.host.peers.get(node).heardAt.Load())
			l.followers[node] = c
		}
	}
	g.unquiesce()
	q.tickedAt = now
	if pause == 0 || !g.leading() || answered != len(g.applied.voters)-1 || !l.isSteady(now) {
		return
	}
	q.until = now + pause
	for _, node := range g.applied.voters {
		if node != g.host.self {
			g.host.peers.get(node).quiescentUntil.Store(now + maxQuiescentTicks)
		}
	}
}

// isSteady reports whether reconcile has nothing to do, and all members keep up.
func (l *leadership) isSteady(now int64) bool {
	g := l.group
	wanted, voters := g.host.config.Placement.Replicas(g.shard), union(g.applied.voters)
	return l.mayTransferForLoad(wanted, now) && g.applied.index >= l.changeIndex &&
		slices.Equal(voters, union(wanted)) && slices.Equal(voters, l.record.Nodes) &&
		!slices.ContainsFunc(voters, func(node base.NodeID) bool { return node != g.host.self && !l.keepsUp(node, now) })
}

// followQuiescence takes in a heartbeat that Raft has been given.
func (g *Group) followQuiescence(from base.NodeID, heartbeat *message) {
	g.unquiesce()
	if heartbeat.pause > 0 && from == g.Leader() && heartbeat.term == g.state.Term && g.catchUp == nil && g.recovered() && g.wanted() {
		now := g.host.ticks.Load()
		g.quiescence.until = now + min(heartbeat.pause, maxQuiescentTicks) + 1
		g.host.peers.get(from).quiescentUntil.Store(now + maxQuiescentTicks + 1)
	}
}
