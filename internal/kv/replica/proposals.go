package replica

import (
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/base"
	"ledgerline/internal/base/invariant"
)

// Raft's work is mostly for each message, and not for each entry. So Commit only queues its command. Just before
// each write, the log's writer proposes all of a group's commands in one message, and sends one frame to each
// peer. They could not have reached this node's disk any sooner.
//
// They could have reached the followers' disks sooner, so a queued command waits for up to three syncs: the leader's
// under way, a follower's under way, and its own. Where syncs are slow, nothing is queued, and that leaves two.
//
// A queued command has its index already. Unless the replica stops leading, Raft is given it before any other
// proposal, and before a leadership transfer, during which Raft would drop it.

const (
	// A write of the log that has already taken promptWrite, and longer than a commit or two usual writes do, is not
	// worth waiting for: two followers can commit for a leader whose disk is slow.
	promptWrite = 2 * time.Millisecond
	// A larger command than maxQueuedBytes is not queued, since copying it would hold the log's writer up.
	maxQueuedBytes = 32 << 10
)

// A groupList holds the groups that may have queued commands.
type groupList struct {
	mu     sync.Mutex
	groups []*Group
}

// add reports whether the list was empty.
func (l *groupList) add(g *Group) (first bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.groups = append(l.groups, g)
	return len(l.groups) == 1
}

// moveTo empties the list into dst.
func (l *groupList) moveTo(dst []*Group) []*Group {
	l.mu.Lock()
	defer l.mu.Unlock()
	dst, l.groups = append(dst, l.groups...), l.groups[:0]
	return dst
}

// proposeQueued proposes the queued commands of all groups. The caller calls flush later.
func (h *Host) proposeQueued() {
	const few = 16 // that fit on the stack
	for _, g := range h.proposers.moveTo(make([]*Group, 0, few)) {
		g.mu.Lock()
		g.proposeQueued()
		g.mu.Unlock()
	}
}

// writeIsSlow reports whether the log's writer cannot be counted on to propose the queued commands soon.
func (h *Host) writeIsSlow() bool {
	took, _ := h.log.Writing()
	return took >= max(promptWrite, 2*h.log.UsualWrite(), time.Duration(h.commitLatency.average.Load()))
}

// mayQueue reports whether a command would lose little by waiting for the log's next write.
func (h *Host) mayQueue() bool { return h.log.UsualWrite() < promptWrite && !h.writeIsSlow() }

// The methods below need g.mu.

// lastIndex returns the index of the last command, which may still be queued.
func (g *Group) lastIndex() uint64 { return g.logEnd().index + uint64(len(g.leadership.queued)) }

// propose gives Raft one entry at once.
func (g *Group) propose(term uint64, kind raftpb.EntryType, data []byte) error {
	if g.role != raft.StateLeader || g.state.Term != term {
		return ErrNotLeader
	}
	g.proposeQueued()
	if g.input.propose(g.node, g.host.self, kind, data) != nil {
		return ErrNotLeader // a leadership transfer is under way
	}
	g.leadership.accepting = true
	g.advance()
	return nil
}

// proposeUrgently is propose for a command whose applying is waited for, perhaps at the followers too.
func (g *Group) proposeUrgently(term uint64, kind raftpb.EntryType, command []byte) error {
	if err := g.propose(term, kind, command); err != nil {
		return err
	}
	g.leadership.notableIndex, g.leadership.awaitedIndex = g.lastIndex(), g.lastIndex()
	g.applyUrgently()
	return nil
}

// queue is propose for a command that can wait for the log's next write.
func (g *Group) queue(term uint64, command []byte) error {
	l := &g.leadership
	if !l.accepting || g.state.Term != term || len(command) > maxQueuedBytes || !g.host.mayQueue() {
		return g.propose(term, raftpb.EntryNormal, command)
	}
	l.queued = append(l.queued, command)
	if len(l.queued) == 1 && g.host.proposers.add(g) {
		g.host.log.RequestWrite()
	}
	return nil
}

func (g *Group) proposeQueued() {
	l := &g.leadership
	if len(l.queued) == 0 {
		return
	}
	if err := g.input.propose(g.node, g.host.self, raftpb.EntryNormal, l.queued...); err != nil {
		invariant.Violated("shard %d drops %d commands that it has accepted: %v", g.shard, len(l.queued), err)
	}
	clear(l.queued)
	l.queued = l.queued[:0]
	g.advance()
}

// transferLeader has Raft begin a leadership transfer.
func (g *Group) transferLeader(to base.NodeID) {
	g.proposeQueued()
	g.leadership.accepting = false
	g.node.TransferLeader(uint64(to))
	g.advance()
}
