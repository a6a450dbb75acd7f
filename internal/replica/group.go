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

	"ledgerline/internal/fault"
	"ledgerline/internal/raftlog"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

const (
	maxMessageBytes     = 1 << 20 // of entries in one append, unless it has only one
	maxInflightMessages = 4096
)

// ErrNotLeader is the error of Propose. Nothing was proposed.
var ErrNotLeader = errors.New("this replica does not lead in that term")

// ErrTooFewHolders is an error of ProposeHeld. Nothing was proposed.
var ErrTooFewHolders = errors.New("half the voters or more lack what the command needs")

// A phase is a stage in the life of a replica. Raft runs in only one of them.
type phase int

const (
	dormant    phase = iota // this node has no replica of the shard
	inquiring               // waiting for peers to say what it may have forgotten
	running                 // taking part in Raft
	rebuilding              // its data is being replaced or erased
	stopped                 // a rebuild has failed, or the host has closed
)

// A Group is this node's replica of one shard.
type Group struct {
	host   *Host
	shard  store.ShardID
	hosted atomic.Bool   // the phase is not dormant
	leader atomic.Uint32 // a transport.NodeID
	wake   chan struct{} // tells the apply goroutine to look for work

	outOfSpace atomic.Bool  // as of the last tick
	served     atomic.Int64 // requests, since the last reading of the load

	mu       sync.Mutex
	phase    phase
	node     *raft.RawNode // nil unless running
	role     raft.StateType
	log      *raftlog.Group
	state    raftlog.State // as in the log, but for a later Commit
	applied  appliedState
	held     []heldMessage
	lastAck  ack
	recovery *recovery // nil if the disk was known to be current
	catchUp  *catchUp  // nil once it is over
	steering steering
	lentTerm uint64 // the last in which this replica was lent the lead
	// The members by the log's last committed change, and by its last of any kind. See recallMembers.
	recalled, logged appliedState
	// parted is the members when this node last erased its replica.
	parted appliedState
	// dismissals has the index at which each peer was last seen to have this replica as no member.
	dismissals map[transport.NodeID]uint64

	proposing      haste  // of the proposal under way
	probing        bool   // the reply to a heartbeat is being delivered
	unhurriedEntry uint64 // the index of the latest that a leader proposed so

	receipts      []owed // of this term's proposals, in log order
	gatheredTicks int64  // that have passed over the committed entries
	hurried       uint64 // entries up to this index are applied as soon as they commit

	snapshotsTo sync.Map // the nodes that one is on its way to

	// Work for the apply goroutine.
	committed []*raftpb.Entry
	rebuild   *rebuild
	interrupt context.CancelFunc // ends the current Machine's Apply
	machine   Machine            // written by the apply goroutine only
	broken    bool               // likewise: no Machine can work on the data as it is
	ledTerm   uint64             // likewise: the term of the Lead that is in force
	yielding  sync.WaitGroup     // calls of Yield, which Close must follow
}

// A heldMessage may be sent once the log is durable up to a position.
type heldMessage struct {
	until raftlog.Position
	*raftpb.Message
}

// An ack tells the leader of a term that a follower has its log up to an index.
type ack struct{ term, index uint64 }

// ID returns the shard.
func (g *Group) ID() store.ShardID { return g.shard }

// Leader returns the node that this replica takes for the leader, or 0.
func (g *Group) Leader() transport.NodeID { return transport.NodeID(g.leader.Load()) }

// Members returns the voters and then the learners, as applied here.
func (g *Group) Members() []transport.NodeID {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.applied.members()
}

// Peers returns the other nodes that are members, as applied here, or are meant
// to be. A replica that is far behind may know of no member that still is one.
func (g *Group) Peers() []transport.NodeID {
	return without(union(g.Members(), g.host.config.Placement.Replicas(g.shard)), g.host.self)
}

// Voters returns the members that count toward a majority, as applied here.
func (g *Group) Voters() []transport.NodeID {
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
	defer g.hurry()
	return g.propose(term, command, atOnce)
}

// LastChange returns the index of the last change of members that this replica has
// proposed in its present term as leader, or 0.
func (g *Group) LastChange() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.steering.changeIndex
}

// ProposeHeld is Propose for a command that needs data which is outside the log, on
// the given nodes. They must be a majority of the voters at its place in the log:
// one that leaves later keeps the data until others have it, but not one that has left.
// Nor one that has left and come back, so they must have been asked since LastChange.
func (g *Group) ProposeHeld(term uint64, command []byte, holders []transport.NodeID, lastChange uint64) error {
	defer g.host.flush()
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.leading() || g.steering.changeIndex != lastChange || g.applied.index < lastChange {
		return ErrNotLeader // not until the voters are known again
	}
	lacking := slices.DeleteFunc(slices.Clone(g.applied.voters), func(node transport.NodeID) bool { return slices.Contains(holders, node) })
	if 2*len(lacking) >= len(g.applied.voters) {
		return ErrTooFewHolders
	}
	defer g.hurry()
	return g.propose(term, command, atOnce)
}

// ProposeUnhurried is Propose for a command that no client waits for. Neither it
// nor its acknowledgements get frames of their own: each may wait for a tick.
func (g *Group) ProposeUnhurried(term uint64, command []byte) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	defer g.hurry()
	return g.propose(term, command, byTick)
}

// Backlogged reports whether too much is waiting to be applied by this replica,
// or to reach this node's disk. Large commands should then be held back. Propose
// does not refuse them: it cannot tell them from those that keep a lease alive.
func (g *Group) Backlogged() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.host.backlogged(g.log.BytesAfter(g.applied.index))
}

// The methods below need g.mu.

func (g *Group) propose(term uint64, command []byte, haste haste) error {
	if g.role != raft.StateLeader || g.state.Term != term {
		return ErrNotLeader
	}
	if g.node.Propose(command) != nil {
		return ErrNotLeader // it is handing over
	}
	g.proposing = haste
	g.advance()
	g.proposing = atOnce
	return nil
}

// start runs Raft on what the log and the store hold.
func (g *Group) start() {
	g.enterPhase(running)
	signal(g.wake)
	patience := electionTicks
	if fault.On("replica.patient") {
		patience *= 30 // so that on the slowest machine leads move only by handover
	}
	// NewRawNode panics on a bad configuration, and returns no error.
	g.node, _ = raft.NewRawNode(&raft.Config{
		ID:                        uint64(g.host.self),
		Storage:                   storage{g.log, g},
		Applied:                   g.applied.index,
		HeartbeatTick:             1,
		ElectionTick:              patience,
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
	g.node, g.committed, g.held = nil, nil, nil
	g.noteRole(&raft.SoftState{RaftState: raft.StateFollower})
	if g.interrupt != nil {
		g.interrupt()
	}
	signal(g.wake)
}

func (g *Group) enterPhase(next phase) {
	g.phase = next
	if was := g.hosted.Swap(next != dormant); was && next == dormant {
		hostedReplicas.Dec()
	} else if !was && next != dormant {
		hostedReplicas.Inc()
	}
}

// campaign starts with a pre-vote, which does not disturb a live leader. Raft
// ignores it on a replica that is no voter.
func (g *Group) campaign() {
	if !g.wouldUsurp() {
		_ = g.node.Campaign()
	}
}

// step gives Raft a message. Its errors are all about messages from outside
// the group, which are best dropped.
func (g *Group) step(m *raftpb.Message) { _ = g.node.Step(m) }

func (g *Group) tick(now int64) {
	g.tickRecovery(now)
	g.tickCatchUp(now)
	if g.phase != running {
		return
	}
	if !g.wouldUsurp() {
		g.node.Tick()
	}
	if g.role == raft.StatePreCandidate {
		// Its peers may have been still starting, or still loyal to the old
		// leader. Raft would wait a whole timeout before it asked again.
		g.campaign()
	}
	g.advance()
	g.tickBatch()
	g.steer(now)
	g.outOfSpace.Store(g.role == raft.StateLeader && g.lacksRoom(now))
	g.log.Release(g.applied.index)
}

// deliver takes a message from a peer.
func (g *Group) deliver(from transport.NodeID, m *message) {
	if g.phase == dormant && m.isFromLeader() {
		g.recover(true)
	}
	if g.phase != running || !g.admits(from, m) {
		return
	}
	switch {
	case m.kind == raftpb.MsgApp:
		// The leader sends it again once this replica has caught up.
		if len(m.entries) > 0 && g.host.backlogged(g.unappliedBytes()) {
			return
		}
		if m.unhurried {
			g.unhurriedEntry = m.index + uint64(len(m.entries))
		}
	case m.kind == raftpb.MsgHeartbeatResp && g.role == raft.StateLeader:
		g.steering.hear(from, m, g.host.ticks.Load())
	case m.lent:
		g.lentTerm = m.term + 1
	}
	g.step(m.forRaft(from, g.host.self))
	g.probing = m.kind == raftpb.MsgHeartbeatResp
	g.advance()
	g.probing = false
}

// unappliedBytes measures the entries that are committed but not applied.
func (g *Group) unappliedBytes() int64 {
	return g.log.BytesAfter(g.applied.index) - g.log.BytesAfter(g.state.Commit)
}

// advance does all that Raft asks for. The caller flushes the outboxes later.
func (g *Group) advance() {
	for g.phase == running {
		if g.release(); !g.node.HasReady() {
			g.issueReceipts()
			return
		}
		ready := g.node.Ready()
		if ready.SoftState != nil {
			g.noteRole(ready.SoftState)
		}
		for _, m := range ready.Messages {
			switch kind := m.GetType(); {
			case m.GetTo() == standIn:
			case kind == raftpb.MsgStorageAppend:
				g.persist(m)
			case kind == raftpb.MsgStorageApply:
				g.committed = append(g.committed, m.GetEntries()...)
				if g.batchIsDue() {
					signal(g.wake)
				}
			case kind == raftpb.MsgSnap:
				g.startSnapshot(transport.NodeID(m.GetTo()), m.GetTerm())
			default:
				g.send(m)
			}
		}
	}
}

func (g *Group) noteRole(s *raft.SoftState) {
	g.leader.Store(uint32(s.Lead))
	if (g.role == raft.StateLeader) != (s.RaftState == raft.StateLeader) {
		slog.Debug("leadership changed", "shard", g.shard, "leading", s.RaftState == raft.StateLeader)
		g.host.noteLeadChange()
		g.steering = newSteering(g.host.ticks.Load())
		g.host.receipts.add(g.receipts, false)
		g.receipts, g.hurried = nil, 0
		signal(g.wake)
	}
	g.role = s.RaftState
}

// persist hands a write to the log, and holds the replies that depend on it.
func (g *Group) persist(m *raftpb.Message) {
	before := g.state
	if m.Term != nil {
		g.state.Term, g.state.Vote, g.state.Commit = m.GetTerm(), m.GetVote(), m.GetCommit()
	}
	// A new commit index alone is not worth a sync. The next write carries it.
	if len(m.Entries) > 0 || g.state.Term != before.Term || g.state.Vote != before.Vote {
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

// release sends the held messages whose writes have become durable.
func (g *Group) release() {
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

// supersedes reports whether one acknowledgement says all that another does.
func supersedes(later, m *raftpb.Message) bool {
	return isAck(later) && isAck(m) && later.GetTo() == m.GetTo() &&
		later.GetTerm() == m.GetTerm() && later.GetIndex() >= m.GetIndex()
}

// send queues a message for a peer. One that no client waits for does not get
// a frame of its own: it goes with the next, within a tick.
func (g *Group) send(raw *raftpb.Message) {
	m, haste := newMessage(g.shard, raw), atOnce
	switch {
	case m.isVoteRequest() && g.recovery.outranks(m.logEnd()):
		return
	case m.kind == raftpb.MsgHeartbeat:
		haste = byTick // the tick that made it sends them all when it ends
	case m.kind == raftpb.MsgHeartbeatResp:
		m.able, m.full, m.load, haste = g.ableToLead(), g.host.config.Full(), g.host.loadToTell(), byTick
	case m.kind == raftpb.MsgTimeoutNow:
		m.lent = g.steering.lending
	case m.kind == raftpb.MsgApp && len(m.entries) == 0 && m.index >= g.logEnd().index:
		// The next append or heartbeat tells of the commit index just as well.
		// So this one is needed only to learn whether something was lost.
		if haste = byTick; !g.probing {
			return
		}
	case m.kind == raftpb.MsgApp:
		m.unhurried, haste = g.proposing == byTick, g.proposing
	case isAck(raw):
		onlyUnhurried := m.index == g.unhurriedEntry && m.index == g.lastAck.index+1
		if m.term == g.lastAck.term && (m.index == g.lastAck.index || onlyUnhurried) {
			haste = byTick
		}
		g.lastAck = ack{m.term, m.index}
	}
	g.host.peer(transport.NodeID(raw.GetTo())).queue(m, haste)
}
