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
// three, that is both. Then:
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
	members appliedState // as committed, which is ahead of applied until a log has been replayed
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

// newestMembers returns the latest members that any report has as committed.
func (g *Group) newestMembers() appliedState {
	newest := g.committedMembers()
	if g.recovery != nil {
		for _, r := range g.recovery.reports {
			if r.members.index > newest.index {
				newest = r.members
			}
		}
	}
	return newest
}

// inquire asks every node that is, or is meant to be, in the group.
func (g *Group) inquire(nonce uint64) {
	newest := g.newestMembers()
	nodes := slices.Concat(newest.voters, g.host.config.Placement.Replicas(g.shard))
	slices.Sort(nodes)
	for _, node := range without(slices.Compact(nodes), g.host.self) {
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
	r := report{inquiry: q, term: g.state.Term, logEnd: g.logEnd(), applied: g.applied, members: g.committedMembers()}
	if g.phase == running && g.recovery.outranks(r.logEnd) {
		r.logEnd = g.recovery.floor
	}
	// Once running, its term and floor make up for whatever it has lost.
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
		g.erase()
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
	} else if _, floor := g.highestReported(); floor.before(g.recovery.floor) {
		g.recovery.floor = floor
	}
}

// dismissedBy takes in what a peer has applied, and reports whether this replica
// may now be erased: a majority of the voters must have applied its removal. To
// have logged it is not enough. A Machine may need data from outside the log to
// apply an earlier entry, and this replica may have one of the two copies.
func (g *Group) dismissedBy(from transport.NodeID, applied appliedState) bool {
	if g.wanted() || applied.blank() || applied.index < g.applied.index || applied.has(g.host.self) {
		return false
	}
	if g.dismissals == nil {
		g.dismissals = map[transport.NodeID]uint64{}
	}
	g.dismissals[from] = applied.index
	count := 0
	for _, voter := range applied.voters {
		if index, ok := g.dismissals[voter]; ok && index >= g.applied.index {
			count++
		}
	}
	return count > len(applied.voters)/2
}

// highestReported counts only what some candidate is sure to reach. So it leaves out
// the log of a node that has been removed: the operator has given up what only it
// had. And of a node that cannot stand, it takes only what is committed.
func (g *Group) highestReported() (term uint64, logEnd entryID) {
	voters := g.newestMembers().voters
	for node, r := range g.recovery.reports {
		if !slices.Contains(voters, node) {
			r.logEnd = r.members.entryID
		}
		if term = max(term, r.term); logEnd.before(r.logEnd) && !g.host.config.Placement.Removed(node) {
			logEnd = r.logEnd
		}
	}
	return term, logEnd
}

// awaited returns the nodes that have not vouched for this replica, or none
// if enough have.
func (g *Group) awaited() (silent []transport.NodeID) {
	voters, placement := g.newestMembers().voters, g.host.config.Placement
	others, wanted := without(voters, g.host.self), without(placement.Replicas(g.shard), g.host.self)
	heard := func(node transport.NodeID) bool {
		_, ok := g.recovery.reports[node]
		return ok
	}
	if len(others) == 0 {
		// Its own idea of the members may be ages old, or from just before others joined.
		return slices.DeleteFunc(wanted, func(node transport.NodeID) bool { return heard(node) && !g.state.Amnesic })
	}
	if slices.ContainsFunc(voters, g.seemsErased) {
		// Then these are not the voters any more, and only its successor may know.
		if silent = slices.DeleteFunc(wanted, func(node transport.NodeID) bool { return heard(node) || placement.Removed(node) }); len(silent) > 0 {
			return silent
		}
	}
	for _, node := range others {
		if (!heard(node) || g.recovery.reports[node].amnesic && g.state.Amnesic) && !placement.Removed(node) {
			silent = append(silent, node)
		}
	}
	// A majority that included this replica had this many of the others.
	if partners := (len(others) + 1) / 2; len(silent) < partners {
		return nil
	}
	return silent
}

// seemsErased reports whether a node is known to have no replica, and is meant to have none.
func (g *Group) seemsErased(node transport.NodeID) bool {
	r, heard := g.recovery.reports[node]
	blank := heard && r.applied.blank() || node == g.host.self && g.applied.blank()
	return blank && !slices.Contains(g.host.config.Placement.Replicas(g.shard), node)
}

// conclude starts Raft, if enough peers have reported or it is forced to.
func (g *Group) conclude(force bool) {
	if len(g.awaited()) > 0 && !force {
		return
	}
	term, floor := g.highestReported()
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
				"shard", g.shard, "nodes", g.awaited())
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
