package replica

import (
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"ledgerline/internal/base"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/kv/replica/loadbalance"
)

const (
	// A member that has not answered a heartbeat for silentTicks counts as absent.
	silentTicks = 4
	// steadyTicks is how long a member must have been able to lead before it is given the leadership or a
	// vote, and how long this node must have been unfit before it gives the leadership up.
	steadyTicks = 10
	// transferTicks is the minimum time between attempts to transfer the leadership.
	transferTicks = 3 * electionTicks
)

// A leadership is a leader's state for one term, and the logic that moves its group's membership and
// leadership toward the placement. It is reset in place whenever the replica gains or loses leadership.
// Its methods, here and in other files, need the group's lock.
type leadership struct {
	group               *Group
	began               int64 // the tick at which it was reset
	followers           map[base.NodeID]followerStatus
	recoveries          map[base.NodeID]uint64 // the nonce of each member's last recovery request
	commit              uint64                 // as of the last tick: a member that has this is keeping up
	changeIndex         uint64                 // of the last membership change that was proposed
	changedAt           int64                  // the tick at which that was
	record              *recordUpdate          // see voters.go
	promoting           base.NodeID            // a learner that has caught up and may be promoted, or 0
	nextTransfer        int64                  // the first tick at which a transfer may be tried
	lastTransferForLoad bool                   // it was load-based, and not to the preferred leader
	installed           base.NodeID            // the last node to install a snapshot since the last membership change
	snapshots           int                    // started for learners since the last membership change
	progressAt          int64                  // the last tick at which no learner was stalled

	accepting    bool     // Raft has taken a proposal, and no transfer has begun since
	queued       [][]byte // see proposals.go
	notableIndex uint64   // of the last command that must be applied with a checkpoint
	awaitedIndex uint64   // of the last command of whose commit the followers are told at once
}

// A followerStatus summarizes a member's heartbeat responses.
type followerStatus struct {
	heard    int64 // the tick of the last
	unable   int64 // the last tick at which it was absent, or could not lead
	full     bool  // its disk is full
	able     bool  // it last said that it could lead
	stopping bool  // it last said that it is stopping
	load     loadbalance.Load

	match     uint64 // its last acknowledged entry, when FollowerLag last looked
	matchedAt int64  // the tick at which that was first seen
}

func newLeadership(g *Group, now int64) leadership {
	return leadership{
		group: g, began: now, progressAt: now, record: new(recordUpdate),
		followers: map[base.NodeID]followerStatus{}, recoveries: map[base.NodeID]uint64{},
	}
}

// isNewRecovery reports whether a recovery request is the first of its recovery.
func (l *leadership) isNewRecovery(from base.NodeID, nonce uint64) bool {
	if nonce == 0 || l.recoveries[from] == nonce {
		return false
	}
	l.recoveries[from] = nonce
	return true
}

func (l *leadership) hear(from base.NodeID, reply *message, now int64) {
	c := l.followers[from]
	if !reply.able || !l.present(from, now) {
		c.unable = now
	}
	c.heard, c.full, c.able, c.stopping, c.load = now, reply.full, reply.able, reply.stopping, reply.load
	l.followers[from] = c
}

func (l *leadership) present(node base.NodeID, now int64) bool {
	c, ok := l.followers[node]
	return ok && now-c.heard <= silentTicks
}

// reconcile takes at most one step toward the placement.
func (l *leadership) reconcile(now int64) {
	g := l.group
	if (g.failure.broken || g.awaitsData.Load() && !g.leading()) && g.role == raft.StateLeader && now >= l.nextTransfer {
		if to := l.firstAble(g.raftMembers().voters, now); to != 0 { // its Machine does not lead, so it has no lease to give up first
			l.nextTransfer = now + transferTicks
			g.transferLeader(to)
		}
	}
	if !g.leading() {
		return
	}
	l.noteLearnerProgress(now)
	wanted := g.host.config.Placement.Replicas(g.shard)
	if g.applied.index >= l.changeIndex && now >= l.nextTransfer {
		kind, node := l.recordedChange(now)
		if node != 0 {
			if !l.record.written || kind == raftpb.ConfChangeAddNode && !slices.Contains(l.record.Nodes, node) {
				invariant.Violated("shard %d proposes %v of node %d ahead of its voter record %+v", g.shard, kind, node, *l.record)
			}
			g.proposeQueued()
			if g.node.ProposeConfChange(&raftpb.ConfChange{Type: kind.Enum(), NodeId: new(uint64(node))}) == nil {
				g.advance()
				l.changeIndex, l.changedAt, l.installed, l.snapshots = g.logEnd().index, now, 0, 0
			}
		} else if to := l.successor(wanted, now); to != 0 {
			l.transferTo(to, now)
		}
	}
	l.commit = g.state.Commit
}

// recordedChange takes the next step with the voter record. It returns the next change
// of membership if the record now allows it, and otherwise node 0.
func (l *leadership) recordedChange(now int64) (raftpb.ConfChangeType, base.NodeID) {
	kind, node := l.nextChange(l.group.host.config.Placement.Replicas(l.group.shard), now)
	if kind == raftpb.ConfChangeAddNode && node != 0 {
		l.promoting = node
	}
	recorded := l.recordVoters(l.possibleVoters(now), node != 0)
	if !recorded {
		return 0, 0
	}
	return kind, node
}

// continueVoterRecord takes the next step with the voter record as soon as a membership change or a
// barrier is applied, without waiting for a tick. Until the record drops a dead node that has been
// replaced, a replica that restarts has to wait for that node.
func (l *leadership) continueVoterRecord(changed bool) {
	g := l.group
	if g.leading() && g.applied.index >= l.changeIndex && (changed || l.record.barrier != 0) {
		l.recordedChange(g.host.ticks.Load())
	}
}

// possibleVoters returns the nodes that the voter record should name, sorted. A learner that has once
// caught up stays among them while it answers. Otherwise one that keeps up only at times could be added
// and dropped forever, and never be promoted.
func (l *leadership) possibleVoters(now int64) []base.NodeID {
	g := l.group
	if node := l.promoting; slices.Contains(g.applied.learners, node) && l.present(node, now) {
		return union(g.applied.voters, []base.NodeID{node})
	}
	l.promoting = 0
	return union(g.applied.voters)
}

// nextChange returns the next membership change, or node 0. A new replica catches up as a learner and is
// promoted before any voter leaves, so that the group never has fewer copies than it should.
func (l *leadership) nextChange(wanted []base.NodeID, now int64) (raftpb.ConfChangeType, base.NodeID) {
	g := l.group
	for _, node := range g.applied.learners {
		if !slices.Contains(wanted, node) {
			return raftpb.ConfChangeRemoveNode, node
		}
		if l.keepsUp(node, now) {
			return raftpb.ConfChangeAddNode, node
		}
	}
	for _, node := range wanted {
		if !g.applied.has(node) {
			return raftpb.ConfChangeAddLearnerNode, node
		}
	}
	for _, node := range g.applied.voters {
		if len(g.applied.learners) == 0 && node != g.host.self && !slices.Contains(wanted, node) && l.canSpare(node, now) {
			return raftpb.ConfChangeRemoveNode, node
		}
	}
	return 0, 0
}

// canSpare reports whether a majority of the other voters is present.
func (l *leadership) canSpare(node base.NodeID, now int64) bool {
	rest, present := without(l.group.applied.voters, node), 0
	for _, voter := range rest {
		if voter == l.group.host.self || l.present(voter, now) {
			present++
		}
	}
	return present > len(rest)/2
}

// keepsUp reports whether a member has the log, and has been able to lead for
// a while.
func (l *leadership) keepsUp(node base.NodeID, now int64) (yes bool) {
	if !l.present(node, now) || now-l.followers[node].unable < steadyTicks {
		return false
	}
	l.group.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		yes = yes || id == uint64(node) && p.State == tracker.StateReplicate && p.Match >= l.commit
	})
	return yes
}

// successor returns the voter that should lead in this one's place, or 0.
func (l *leadership) successor(wanted []base.NodeID, now int64) base.NodeID {
	g := l.group
	if !l.couldElect(now) {
		return 0
	}
	if fit := now-g.host.lastFit.Load() < steadyTicks; fit && slices.Contains(wanted, g.host.self) {
		if g.leadsForLoad() {
			return 0
		}
		wanted = wanted[:1]
	}
	return l.firstAble(wanted, now)
}

// firstAble returns the first of the given nodes that could take over as leader, or 0.
func (l *leadership) firstAble(nodes []base.NodeID, now int64) base.NodeID {
	for _, node := range nodes {
		if slices.Contains(l.group.raftMembers().voters, node) && l.keepsUp(node, now) {
			return node
		}
	}
	return 0
}

// transferTo starts a leadership transfer in the background, since the Machine may block first.
func (l *leadership) transferTo(to base.NodeID, now int64) {
	g := l.group
	l.nextTransfer, l.lastTransferForLoad = now+transferTicks, false
	machine, term := g.machine, g.state.Term
	slog.Debug("transferring leadership", "shard", g.shard, "to", to)
	g.transferring.Go(func() {
		machine.BeforeTransfer()
		defer g.host.flush()
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.role == raft.StateLeader && g.state.Term == term {
			g.transferLeader(to)
		}
	})
}
