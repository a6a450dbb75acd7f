package replica

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/storage/raftlog"
)

const (
	maxMessageBytes     = 1 << 20 // of entries in one MsgApp, unless it has only one
	maxInflightMessages = 4096
)

// ErrNotLeader means that nothing was proposed.
var ErrNotLeader = errors.New("this replica does not lead in that term")

// A phase is a stage in the life of a replica. Raft runs in only one of them.
type phase int

const (
	dormant    phase = iota // this node has no replica of the shard, or only keeps its data: see lifetime.go
	recovering              // waiting for a recovery quorum
	running                 // taking part in Raft
	rebuilding              // its data is being replaced or erased
	stopped                 // the host has closed
)

// A Group is this node's replica of one shard.
type Group struct {
	host   *Host
	shard  base.ShardID
	hosted atomic.Bool   // the phase is not dormant
	leader atomic.Uint32 // a base.NodeID
	wake   chan struct{} // tells the apply goroutine to look for work

	outOfSpace atomic.Bool  // as of the last tick
	awaitsData atomic.Bool  // see AwaitsData
	awaited    atomic.Int32 // see ApplyEagerly
	served     atomic.Int64 // requests since the load was last measured

	mu        sync.Mutex // guards the fields below
	phase     phase
	counted   bool          // in hostedReplicas
	node      *raft.RawNode // nil unless running
	input     raftInput
	role      raft.StateType
	hadLeader bool // it has known a leader since it was started
	log       *raftlog.Group
	state     raftlog.State // as in the log, except that Commit may be newer
	applied   appliedState
	// The last so many of the applied entries are in no checkpoint, since that tick.
	unrecorded      uint64
	unrecordedSince int64

	leadership  leadership
	election    election
	quiescence  quiescence
	callbacks   commitCallbacks // held back while applying lags
	renewals    commitCallbacks // never held back
	voterRecord recordClient
	recovery    *recovery // nil if the disk was known to be current
	lastAsker   asker     // see noteAsker
	catchUp     *catchUp  // nil once the replica has caught up
	witnessed   entryID   // known to be committed when the node started: see witness.go
	waived      entryID   // in its place, if the operator accepts its loss

	foundedAt        raftlog.Position       // the end of the record with which this process created the replica of a new shard
	revived          bool                   // it runs even if its shard is gone: see lifetime.go
	loadTransferTerm uint64                 // the last term that began with a load-based transfer to this replica
	logMembers       appliedState           // the members as of the log's last committed change: see readLogMembers
	removalSeenAt    map[base.NodeID]uint64 // each peer's applied index, when it last did not list this replica
	snapshotsTo      map[base.NodeID]bool   // the nodes to which a snapshot is being sent
	fetching         bool                   // a sideloaded command's data is being fetched
	fetches          sync.WaitGroup         // that fetch, which a rebuild must wait for

	// For outgoing messages:
	held    []heldMessage
	lastAck ack
	probing bool // a heartbeat response is being delivered

	// Work for the apply goroutine:
	committed     []*raftpb.Entry
	gatheredTicks int64  // for how long those entries have waited
	gathering     bool   // some of them came since the last tick
	urgentThrough uint64 // entries up to this index are applied as soon as they commit
	rebuild       *rebuild
	interrupt     context.CancelFunc // cancels the current Machine's Apply
	skipped       appliedState       // how far Raft has advanced without a Machine; blank if it has not
	transferring  sync.WaitGroup     // calls of Machine.BeforeTransfer, which Close must wait for

	// Only the apply goroutine writes these, so it may read them without the lock:
	machine     Machine
	fetcher     fetcher
	machineTerm uint64 // the term that was given to Machine.Lead, or 0 after Follow
	failure     failure
}

func newGroup(h *Host, shard base.ShardID) *Group {
	g := &Group{
		host: h, shard: shard, log: h.log.Group(raftlog.GroupID(shard)), wake: make(chan struct{}, 1),
		callbacks: commitCallbacks{queue: &h.callbacks, latency: &h.commitLatency}, renewals: commitCallbacks{queue: &h.callbacks},
		snapshotsTo: map[base.NodeID]bool{},
	}
	g.leadership, g.voterRecord = newLeadership(g, 0), recordClient{host: h, shard: shard, mu: &g.mu}
	return g
}

// A heldMessage may be sent once the log is durable up to a position.
type heldMessage struct {
	until raftlog.Position
	*raftpb.Message
}

// An ack tells the leader of a term that a follower has its log up to an index.
type ack struct{ term, index uint64 }

// ID returns the shard.
func (g *Group) ID() base.ShardID { return g.shard }

// Leader returns the leader as this replica knows it, or 0.
func (g *Group) Leader() base.NodeID { return base.NodeID(g.leader.Load()) }

// Members returns the voters and then the learners, as applied here.
func (g *Group) Members() []base.NodeID {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.applied.members()
}

// Peers returns the other nodes that are members, as applied here, or that the placement assigns. A
// replica that is far behind may know only former members.
func (g *Group) Peers() []base.NodeID {
	return without(union(g.Members(), g.host.config.Placement.Replicas(g.shard)), g.host.self)
}

// Voters returns the members that count toward a majority, as applied here.
func (g *Group) Voters() []base.NodeID {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Clone(g.applied.voters)
}

// Propose appends a command, which must not be empty, to the log of a replica
// that leads in the given term. It waits for no write and for no Machine.
func (g *Group) Propose(term uint64, command []byte) error {
	defer g.host.flush()
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.proposeUrgently(term, raftpb.EntryNormal, command)
}

// Backlogged reports whether too much is waiting to be applied by this replica, or to reach this node's
// disk. The caller should then delay large commands. Propose does not refuse them, because it cannot tell
// them from lease renewals.
func (g *Group) Backlogged() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.host.backlogged(g.log.BytesAfter(g.applied.index))
}

// The methods below need g.mu.

// start runs Raft on what the log and the store hold.
func (g *Group) start() {
	g.enterPhase(running)
	signal(g.wake)
	timeout := electionTicks
	if fault.On("replica.long-election-timeout") {
		timeout *= 30 // so that even on a slow machine leadership moves only by transfer
	}
	// NewRawNode panics on a bad configuration, and returns no error.
	g.node, _ = raft.NewRawNode(&raft.Config{
		ID:                        uint64(g.host.self),
		Storage:                   storage{g.log, g},
		Applied:                   g.applied.index,
		HeartbeatTick:             1,
		ElectionTick:              timeout,
		PreVote:                   true,
		CheckQuorum:               true,
		StepDownOnRemoval:         true,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxInflightBytes:          uint64(max(g.host.config.BacklogBytes/inflightDivisor, maxMessageBytes)),
		MaxInflightMsgs:           maxInflightMessages,
		MaxCommittedSizePerReady:  uint64(g.host.maxApplyBytes()),
		DisableProposalForwarding: true,
		Logger:                    raftLogger{g.shard},
	})
	if g.host.config.Placement.Replicas(g.shard)[0] == g.host.self || len(g.applied.voters) == 1 {
		g.campaign()
	}
	g.advance()
}

// halt takes the replica out of Raft.
func (g *Group) halt(next phase) {
	g.enterPhase(next)
	g.node, g.committed, g.held, g.skipped = nil, nil, nil, appliedState{}
	g.noteRole(&raft.SoftState{RaftState: raft.StateFollower})
	if g.interrupt != nil {
		g.interrupt()
	}
	signal(g.wake)
}

func (g *Group) enterPhase(next phase) {
	g.phase = next
	if was := g.hosted.Swap(next != dormant); was && next == dormant {
		g.host.hosted.Add(-1)
	} else if !was && next != dormant {
		g.host.hosted.Add(1)
	}
	was := g.counted
	g.counted = next != dormant || !g.applied.blank()
	if was && !g.counted {
		hostedReplicas.Dec()
	} else if !was && g.counted {
		hostedReplicas.Inc()
	}
}

// step gives Raft a message. Raft fails only on messages from non-members, which are dropped.
func (g *Group) step(m *raftpb.Message) { _ = g.node.Step(m) }

func (g *Group) tick(now int64) {
	g.stopIfGone()
	g.tickRecovery(now)
	g.tickWitnessed(now)
	g.tickBuilt(now)
	g.tickCatchUp(now)
	g.tickRetry(now)
	if g.phase != running {
		return
	}
	if !g.isStaleSoleVoter() && g.countsTick(now) {
		g.node.Tick()
	}
	if g.role == raft.StatePreCandidate {
		// Its peers may have been starting, or still within the old leader's election timeout. Raft would
		// wait a whole timeout before it asked again.
		g.campaign()
	}
	g.checkLeader()
	g.advance()
	g.tickBatch(now)
	g.tickCallbacks()
	g.leadership.reconcile(now)
	g.outOfSpace.Store(g.role == raft.StateLeader && g.leadership.lacksSpace(now))
	g.log.Release(g.applied.index)
}

// deliver takes a message from a peer.
func (g *Group) deliver(from base.NodeID, m *message) {
	if g.phase == dormant && m.isFromLeader() && !g.hasLeft() {
		g.beginRecovery(true, 0)
	}
	if g.phase != running || g.host.shuns(from) || !g.admits(from, m) {
		return
	}
	switch {
	case m.kind == raftpb.MsgApp:
		// The leader sends it again once this replica has caught up.
		if len(m.entries) > 0 && g.host.backlogged(g.unappliedBytes()) {
			return
		}
		if n := g.appendable(m); n < len(m.entries) {
			if n == 0 {
				return // an acknowledgement would only make the leader resend it at once
			}
			m.entries = m.entries[:n]
		}
	case m.kind == raftpb.MsgPreVote:
		g.unquiesce()
		if g.contests(from, m) {
			return
		}
	case m.kind == raftpb.MsgHeartbeatResp && g.role == raft.StateLeader:
		g.leadership.hear(from, m, g.host.ticks.Load())
	case m.forLoad:
		g.loadTransferTerm = m.term + 1
	}
	g.input.deliver(g.node, from, g.host.self, m)
	g.probing = m.kind == raftpb.MsgHeartbeatResp
	g.advance()
	g.probing = false
	if m.kind == raftpb.MsgHeartbeat {
		g.followQuiescence(from, m)
	}
}

// unappliedBytes measures the entries that are committed but not applied.
func (g *Group) unappliedBytes() int64 {
	return g.log.BytesAfter(g.applied.index) - g.log.BytesAfter(g.state.Commit)
}

// advance handles Raft's Ready structs until there are none. The caller calls Host.flush later.
func (g *Group) advance() {
	g.quiescence.skipUntil.Store(0)
	for g.phase == running {
		g.releaseHeld()
		if !g.node.HasReady() {
			g.releaseCallbacks()
			return
		}
		ready := g.node.Ready()
		if ready.SoftState != nil {
			g.noteRole(ready.SoftState)
		}
		for _, m := range ready.Messages {
			switch kind := m.GetType(); {
			case m.GetTo() == placeholderID:
			case kind == raftpb.MsgStorageAppend:
				g.persist(m)
			case kind == raftpb.MsgStorageApply:
				g.gather(m.GetEntries())
			case kind == raftpb.MsgSnap:
				g.startSnapshot(base.NodeID(m.GetTo()), m.GetTerm())
			default:
				g.send(m)
			}
		}
	}
}

// leading reports whether the replica leads, and its Machine knows it.
func (g *Group) leading() bool { return g.role == raft.StateLeader && g.machineTerm == g.state.Term }

func (g *Group) noteRole(s *raft.SoftState) {
	g.leader.Store(uint32(s.Lead))
	if (g.role == raft.StateLeader) != (s.RaftState == raft.StateLeader) {
		slog.Debug("leadership changed", "shard", g.shard, "leading", s.RaftState == raft.StateLeader)
		g.host.noteLeadershipChange()
		g.leadership = newLeadership(g, g.host.ticks.Load())
		g.abandonCallbacks()
		g.urgentThrough = 0
		signal(g.wake)
	}
	if g.hadLeader && s.RaftState == raft.StatePreCandidate && g.role != s.RaftState {
		elections.Inc() // a transfer has no pre-vote
	}
	g.role, g.hadLeader = s.RaftState, g.hadLeader || s.Lead != 0
	g.unquiesce()
	g.election.noteChange()
}

// persist hands a write to the log, and holds the replies that depend on it.
func (g *Group) persist(m *raftpb.Message) {
	before := g.state
	if m.Term != nil {
		g.state.Term, g.state.Vote, g.state.Commit = m.GetTerm(), m.GetVote(), m.GetCommit()
	}
	if g.state.Term < before.Term || g.state.Term == before.Term && before.Vote != 0 && g.state.Vote != before.Vote {
		invariant.Violated("shard %d takes back a term or a vote: from %+v to %+v", g.shard, before, g.state)
	}
	// A new commit index alone is not worth a sync. The next write carries it.
	if len(m.Entries) > 0 || g.state.Term != before.Term || g.state.Vote != before.Vote {
		g.log.OnlyCopy = len(g.raftMembers().voters) == 1
		g.log.Append(g.state, m.Entries)
	}
	for _, reply := range m.Responses {
		if reply.GetType() == raftpb.MsgStorageAppendResp {
			// Raft may read the entries from the log now, and apply them once
			// any majority has them, even if this node's disk is the slowest.
			g.step(reply)
		} else {
			g.held = append(g.held, heldMessage{g.log.End(), reply})
		}
	}
}

// releaseHeld sends the held messages whose writes have become durable.
func (g *Group) releaseHeld() {
	n := 0
	for durable := g.host.log.Durable(); n < len(g.held) && g.held[n].until <= durable; {
		n++
	}
	for i, m := range g.held[:n] {
		switch {
		case i+1 < n && supersedes(g.held[i+1].Message, m.Message):
		case m.GetTo() == uint64(g.host.self):
			g.step(m.Message)
		default:
			g.send(m.Message)
		}
	}
	g.held = slices.Delete(g.held, 0, n)
}

func isAck(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgAppResp && !m.GetReject() }

// supersedes reports whether a later acknowledgement makes m redundant.
func supersedes(later, m *raftpb.Message) bool {
	return isAck(later) && isAck(m) && later.GetTo() == m.GetTo() &&
		later.GetTerm() == m.GetTerm() && later.GetIndex() >= m.GetIndex()
}

// send queues a message for a peer, or drops it if it is unsafe or redundant. A message that no client
// waits for leaves with the next frame, within a tick.
func (g *Group) send(raw *raftpb.Message) {
	m, urgency := newMessage(g.shard, raw), atOnce
	switch {
	case m.isVoteRequest() && g.refusesLog(m.logEnd()), g.host.shuns(base.NodeID(raw.GetTo())):
		return
	case removesTooEarly(base.NodeID(raw.GetTo()), g.raftMembers(), &m):
		return
	case m.kind == raftpb.MsgHeartbeat:
		urgency = byTick // the tick that made it sends them all when it ends
		m.pause = max(g.quiescence.until-g.host.ticks.Load(), 0)
	case m.kind == raftpb.MsgHeartbeatResp:
		m.able, m.full, m.load, urgency = g.ableToLead(), g.host.config.Full(), g.host.advertisedLoad(), byTick
		m.stopping = g.host.stopping.Load()
	case m.kind == raftpb.MsgTimeoutNow:
		m.forLoad = g.leadership.lastTransferForLoad
	case m.kind == raftpb.MsgApp && m.commit == g.leadership.awaitedIndex:
	case m.kind == raftpb.MsgApp && len(m.entries) == 0 && m.index >= g.logEnd().index:
		// The next append or heartbeat carries the commit index too. So this empty append is needed only
		// as a probe for lost entries.
		urgency = byTick
		if !g.probing {
			return
		}
	case isAck(raw):
		if g.lastAck == (ack{m.term, m.index}) {
			urgency = byTick
		}
		g.lastAck = ack{m.term, m.index}
	}
	g.host.peers.get(base.NodeID(raw.GetTo())).queue(m, urgency)
}
