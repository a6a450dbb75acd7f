package replica

import (
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"ledgerline/internal/transport"
)

const (
	// silentTicks without a reply to a heartbeat make a member count as away.
	silentTicks = 4
	// steadyTicks is how long a member must have been able to lead, or this
	// node unfit, before the lead moves for it.
	steadyTicks = 10
	// handoverTicks is the least gap between attempts to hand over the lead.
	handoverTicks = 3 * electionTicks
)

// steering is what a leader knows, in one term, for moving its group toward
// the placement.
type steering struct {
	began        int64 // the tick
	contacts     map[transport.NodeID]contact
	recoveries   map[transport.NodeID]uint64 // the nonce of each member's last inquiry
	commit       uint64                      // as of the last tick: a member that has this is keeping up
	changeIndex  uint64                      // of the last change of membership that was proposed
	nextHandover int64                       // the first tick at which one may be tried
	lending      bool                        // the last one was a loan
	installed    transport.NodeID            // the last to have installed a snapshot, unless members have changed since
	snapshots    int                         // begun for learners since they have
	gotOn        int64                       // the last tick at which no learner was stalled
}

// A contact is what a member's replies to heartbeats have said, in ticks.
type contact struct {
	heard   int64
	unable  int64 // when it last was silent, or could not lead
	full    bool  // its disk is
	willing bool  // it last said that it could lead
	load    load
}

func newSteering(now int64) steering {
	return steering{began: now, gotOn: now, contacts: map[transport.NodeID]contact{}, recoveries: map[transport.NodeID]uint64{}}
}

// isNewRecovery reports whether an inquiry is the first of its recovery.
func (s *steering) isNewRecovery(from transport.NodeID, nonce uint64) bool {
	if nonce == 0 || s.recoveries[from] == nonce {
		return false
	}
	s.recoveries[from] = nonce
	return true
}

func (s *steering) hear(from transport.NodeID, reply *message, now int64) {
	c := s.contacts[from]
	if !reply.able || !s.present(from, now) {
		c.unable = now
	}
	c.heard, c.full, c.willing, c.load = now, reply.full, reply.able, reply.load
	s.contacts[from] = c
}

func (s *steering) present(node transport.NodeID, now int64) bool {
	c, ok := s.contacts[node]
	return ok && now-c.heard <= silentTicks
}

// The methods below need g.mu.

// leading reports whether the replica leads, and its Machine knows it.
func (g *Group) leading() bool { return g.role == raft.StateLeader && g.ledTerm == g.state.Term }

// ableToLead reports whether this replica would serve at once if it led.
func (g *Group) ableToLead() bool {
	h := g.host
	return h.ticks.Load()-h.lastFit.Load() <= 1 && !h.Starting() && g.machine != nil && g.recovered() && g.unappliedBytes() <= h.maxApplyBytes()
}

// steer takes at most one step toward the placement.
func (g *Group) steer(now int64) {
	if g.broken && g.role == raft.StateLeader && now >= g.steering.nextHandover {
		if to := g.firstAble(g.applied.voters, now); to != 0 { // with no Machine, it has no lease to yield
			g.steering.nextHandover = now + handoverTicks
			g.node.TransferLeader(uint64(to))
			g.advance()
		}
	}
	if !g.leading() {
		return
	}
	g.noteHeadway(now)
	wanted := g.host.config.Placement.Replicas(g.shard)
	if g.applied.index >= g.steering.changeIndex && now >= g.steering.nextHandover {
		if kind, node := g.nextChange(wanted, now); node != 0 {
			if g.node.ProposeConfChange(&raftpb.ConfChange{Type: kind.Enum(), NodeId: new(uint64(node))}) == nil {
				g.advance()
				g.steering.changeIndex, g.steering.installed, g.steering.snapshots = g.logEnd().index, 0, 0
			}
		} else if to := g.successor(wanted, now); to != 0 {
			g.handOver(to, now)
		}
	}
	g.steering.commit = g.state.Commit
}

// nextChange returns the next change of membership, or node 0. A newcomer
// catches up as a learner and is promoted before any voter leaves, so that the
// group never has fewer copies than it is meant to.
func (g *Group) nextChange(wanted []transport.NodeID, now int64) (raftpb.ConfChangeType, transport.NodeID) {
	for _, node := range g.applied.learners {
		if !slices.Contains(wanted, node) {
			return raftpb.ConfChangeRemoveNode, node
		}
		if g.keepsUp(node, now) {
			return raftpb.ConfChangeAddNode, node
		}
	}
	for _, node := range wanted {
		if !g.applied.has(node) {
			return raftpb.ConfChangeAddLearnerNode, node
		}
	}
	for _, node := range g.applied.voters {
		if len(g.applied.learners) == 0 && node != g.host.self && !slices.Contains(wanted, node) && g.canSpare(node, now) {
			return raftpb.ConfChangeRemoveNode, node
		}
	}
	return 0, 0
}

// canSpare reports whether a majority of the other voters is present.
func (g *Group) canSpare(node transport.NodeID, now int64) bool {
	rest, present := without(g.applied.voters, node), 0
	for _, voter := range rest {
		if voter == g.host.self || g.steering.present(voter, now) {
			present++
		}
	}
	return present > len(rest)/2
}

// keepsUp reports whether a member has the log, and has been able to lead for
// a while.
func (g *Group) keepsUp(node transport.NodeID, now int64) (yes bool) {
	if !g.steering.present(node, now) || now-g.steering.contacts[node].unable < steadyTicks {
		return false
	}
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		yes = yes || id == uint64(node) && p.State == tracker.StateReplicate && p.Match >= g.steering.commit
	})
	return yes
}

// successor returns the voter that should lead in this one's place, or 0.
func (g *Group) successor(wanted []transport.NodeID, now int64) transport.NodeID {
	if !g.couldElect(now) {
		return 0
	}
	if fit := now-g.host.lastFit.Load() < steadyTicks; fit && slices.Contains(wanted, g.host.self) {
		if g.borrowed() {
			return 0
		}
		wanted = wanted[:1]
	}
	return g.firstAble(wanted, now)
}

// firstAble returns the first of some nodes that could take the lead, or 0.
func (g *Group) firstAble(nodes []transport.NodeID, now int64) transport.NodeID {
	for _, node := range nodes {
		if slices.Contains(g.applied.voters, node) && g.keepsUp(node, now) {
			return node
		}
	}
	return 0
}

func (g *Group) handOver(to transport.NodeID, now int64) {
	g.steering.nextHandover, g.steering.lending = now+handoverTicks, false
	machine, term := g.machine, g.state.Term
	slog.Debug("handing over the lead", "shard", g.shard, "to", to)
	g.yielding.Go(func() {
		machine.Yield()
		defer g.host.flush()
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.role == raft.StateLeader && g.state.Term == term {
			g.node.TransferLeader(uint64(to))
			g.advance()
		}
	})
}
