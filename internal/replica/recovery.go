package replica

import (
	"log/slog"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

// Raft is safe only if a replica never forgets a vote or an acknowledgement,
// and a replica that restarts after a crash cannot know that it has not: its
// disk may be a copy made a moment earlier. So, much as in the recovery of
// Viewstamped Replication, it stays silent until it has reports from enough
// peers that every majority it was part of includes one of them. In a group of
// three, that is both; hearing.go says who they are when members change. Then:
//
//   - It takes the highest term reported, and counts its vote in that term as
//     spent. So it neither votes twice nor follows a leader that it deposed.
//   - The most up-to-date log that a voter reported is its floor, and holds every
//     committed entry that it ever acknowledged. It supports no candidate whose
//     log is behind the floor, itself included.
//   - It heeds a leader from before the restart only after that leader's own
//     report, before which the leader forgets what it had acknowledged.
//
// An empty disk, a corrupt log and a new member are all the same case. They
// differ in one thing: these replicas know that they are amnesic, and two of
// them do not take each other's word.

const (
	// leaveTicks is how often a replica that the placement no longer wants
	// asks whether it has been removed. The leader would not tell it.
	leaveTicks = 10
	// complainTicks is how often a replica logs that it is still waiting.
	complainTicks = 100
)

// A recovery holds the reports that a replica has had since it started.
type recovery struct {
	nonce   uint64
	reports map[transport.NodeID]report
	term    uint64  // the highest, when enough had come
	floor   entryID // zero once the replica's own log has reached it
}

// An inquiry asks a peer for a report.
type inquiry struct {
	shard store.ShardID
	nonce uint64 // of a recovery; 0 if the asker has forgotten nothing
}

// A report is what a peer knew at some moment after the inquiry was made.
type report struct {
	inquiry
	term    uint64
	logEnd  entryID
	applied appliedState
	members appliedState // the latest that it knows to be committed
	logged  appliedState // the members by its whole log
	amnesic bool         // term and logEnd may be less than it once promised
}

// Wire implements wire.Message.
func (q *inquiry) Wire(c *wire.Codec) {
	wire.Uint(c, &q.shard)
	wire.Uint(c, &q.nonce)
}

// Wire implements wire.Message.
func (r *report) Wire(c *wire.Codec) {
	r.inquiry.Wire(c)
	wire.Uint(c, &r.term)
	r.logEnd.Wire(c)
	r.applied.Wire(c)
	r.members.Wire(c)
	r.logged.Wire(c)
	c.Bool(&r.amnesic)
}

// outranks reports whether a log that ends at the given entry is behind the floor.
func (r *recovery) outranks(logEnd entryID) bool { return r != nil && logEnd.before(r.floor) }

// Recovered reports whether every replica here has heard from its peers since
// the start, and has caught up with the logs that they had then.
func (h *Host) Recovered() bool {
	recovered := true
	h.eachGroup(func(g *Group) {
		recovered = recovered && (g.phase == dormant || g.recovered())
	})
	return recovered
}

// The methods below need g.mu.

func (g *Group) recovered() bool {
	return g.phase == running && !g.broken && !g.state.Amnesic && !g.recovery.outranks(g.logEnd())
}

// wouldUsurp reports whether the replica is behind its floor, and from a time when
// it was the only voter. It would elect itself with no request that could be held back.
func (g *Group) wouldUsurp() bool {
	return len(g.applied.voters) == 1 && g.recovery.outranks(g.logEnd())
}

// recover begins the inquiry.
func (g *Group) recover(amnesic bool) {
	g.state.Amnesic = g.state.Amnesic || amnesic
	g.recovery = &recovery{nonce: rand.Uint64() | 1, reports: map[transport.NodeID]report{}}
	g.enterPhase(inquiring)
	g.inquire(g.recovery.nonce)
	g.conclude(false)
}

func (g *Group) hearing() hearing {
	placement := g.host.config.Placement
	h := hearing{
		self: g.host.self, own: report{members: g.committedMembers(), logged: g.logged, amnesic: g.state.Amnesic},
		mapped: union(placement.Replicas(g.shard), placement.Leaving(g.shard)), removed: placement.Removed,
	}
	if g.recovery != nil {
		h.reports = g.recovery.reports
	}
	return h
}

// inquire asks every node that is, or may be, in the group.
func (g *Group) inquire(nonce uint64) {
	for _, node := range g.hearing().witnesses() {
		g.ask(node, nonce)
	}
}

func (g *Group) ask(node transport.NodeID, nonce uint64) {
	g.host.peer(node).post(func(b *batch) { b.inquiries = append(b.inquiries, inquiry{g.shard, nonce}) })
}

// answer replies to an inquiry.
func (g *Group) answer(from transport.NodeID, q inquiry) {
	if g.role == raft.StateLeader && g.applied.has(from) && g.steering.isNewRecovery(from, q.nonce) {
		g.forgetProgress(from)
	}
	if !g.recalls() {
		return
	}
	r := report{inquiry: q, term: g.state.Term, logEnd: g.logEnd(), applied: g.applied, members: g.hearing().members(), logged: g.logged}
	if g.phase == running && g.recovery.outranks(r.logEnd) {
		r.logEnd = g.recovery.floor
	}
	// Once running, its term, floor and members make up for whatever it has lost.
	r.amnesic = g.phase != running && (g.state.Amnesic || g.applied.blank())
	g.host.peer(from).post(func(b *batch) { b.reports = append(b.reports, r) })
}

// standIn is a Raft id that no node has.
const standIn = 1 << 32

// forgetProgress makes a leader find out afresh what a member has. Raft has no
// call for that, but does it for a member that is removed and added again. This
// is done in memory only, and a voter that has nothing stands in meanwhile, so
// that no step lowers the majority.
func (g *Group) forgetProgress(node transport.NodeID) {
	add := raftpb.ConfChangeAddLearnerNode
	if slices.Contains(g.applied.voters, node) {
		add = raftpb.ConfChangeAddNode
	}
	change := func(kind raftpb.ConfChangeType, id uint64) {
		g.node.ApplyConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &id})
	}
	change(add, standIn)
	change(raftpb.ConfChangeRemoveNode, uint64(node))
	change(add, uint64(node))
	change(raftpb.ConfChangeRemoveNode, standIn)
	g.advance()
}

// learn takes a peer's report.
func (g *Group) learn(from transport.NodeID, r report) {
	if g.phase != inquiring && g.phase != running {
		return
	}
	if g.dismissedBy(from, r.applied) {
		g.erase(r.applied)
		return
	}
	g.noteGoal(from, r)
	if g.recovery == nil || r.nonce != g.recovery.nonce {
		return
	}
	// Any report made since the start will do, so the lowest end is kept. It
	// falls if the peer loses entries that nobody had committed, without which
	// no log might ever reach the floor.
	if old, ok := g.recovery.reports[from]; ok && !old.amnesic {
		if r.amnesic {
			return
		}
		if old.logEnd.before(r.logEnd) {
			r.logEnd = old.logEnd
		}
	}
	g.recovery.reports[from] = r
	if g.phase == inquiring {
		g.conclude(false)
	} else if _, floor := g.hearing().highest(); floor.before(g.recovery.floor) {
		g.recovery.floor = floor
	}
}

// conclude starts Raft, if enough peers have reported or it is forced to.
func (g *Group) conclude(force bool) {
	hearing := g.hearing()
	if len(hearing.awaited()) > 0 && !force {
		return
	}
	term, floor := hearing.highest()
	if term > g.state.Term || g.state.Vote == 0 {
		g.state.Vote = uint64(g.host.self)
	}
	g.state.Term = max(g.state.Term, term)
	g.recovery.term, g.recovery.floor = g.state.Term, floor
	g.log.Append(g.state, nil)
	g.start()
}

// admits reports whether Raft may see a message.
func (g *Group) admits(from transport.NodeID, m *message) bool {
	switch {
	case g.recovery == nil:
		return true
	case m.isVoteRequest():
		return !g.recovery.outranks(m.logEnd())
	case m.isFromLeader() && m.term <= g.recovery.term:
		_, heard := g.recovery.reports[from]
		if !heard && m.kind == raftpb.MsgHeartbeat {
			g.ask(from, g.recovery.nonce)
		}
		return heard
	}
	return true
}

func (g *Group) wanted() bool {
	return slices.Contains(g.host.config.Placement.Replicas(g.shard), g.host.self)
}

func (g *Group) tickRecovery(now int64) {
	switch {
	case g.phase == inquiring:
		if now%complainTicks == 0 {
			slog.Warn("a restarted replica waits to hear from its peers; remove a node that is gone for good",
				"shard", g.shard, "nodes", g.hearing().awaited())
		}
		g.inquire(g.recovery.nonce)
		g.conclude(g.host.config.TrustDisk && now == startTicks)
	case g.phase != running:
	case !g.wanted() && now%leaveTicks == 0:
		g.inquire(0)
	case g.recovery.outranks(g.logEnd()):
		if g.Leader() == 0 {
			g.inquire(g.recovery.nonce)
		}
	case g.state.Amnesic && !g.applied.blank():
		slog.Info("a replica has caught up", "shard", g.shard)
		g.state.Amnesic = false
		g.log.Append(g.state, nil)
	}
}
