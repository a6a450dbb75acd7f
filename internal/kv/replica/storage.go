package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/storage/raftlog"
	"ledgerline/internal/storage/store"
)

// An entryID names a log entry.
type entryID struct{ index, term uint64 }

// before reports whether a log that ends at e is less up to date, in Raft's
// sense, than one that ends at other.
func (e entryID) before(other entryID) bool {
	return e.term < other.term || e.term == other.term && e.index < other.index
}

// Wire implements wire.Message.
func (e *entryID) Wire(c *wire.Codec) {
	wire.Uint(c, &e.index)
	wire.Uint(c, &e.term)
}

// appliedState is the last entry that a shard's data reflects, and the members
// as of that entry. It is stored with the data. A replica without it is blank,
// and waits for a snapshot.
type appliedState struct {
	entryID
	voters, learners []base.NodeID // never changed in place
}

// initialState is the state in which every shard begins. Its entry is in no log, so a blank replica
// always needs a snapshot, which also tells it the members.
func initialState(founders []base.NodeID) appliedState {
	return appliedState{entryID: entryID{1, 1}, voters: founders}
}

// Wire implements wire.Message.
func (a *appliedState) Wire(c *wire.Codec) {
	a.entryID.Wire(c)
	wire.Slice(c, &a.voters, wire.Uint)
	wire.Slice(c, &a.learners, wire.Uint)
}

func (a *appliedState) blank() bool { return a.index == 0 }

func (a *appliedState) members() []base.NodeID { return slices.Concat(a.voters, a.learners) }

func (a *appliedState) has(node base.NodeID) bool {
	return slices.Contains(a.voters, node) || slices.Contains(a.learners, node)
}

func (a *appliedState) confState() *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, node := range a.voters {
		state.Voters = append(state.Voters, uint64(node))
	}
	for _, node := range a.learners {
		state.Learners = append(state.Learners, uint64(node))
	}
	return raftpb.EnsureConfState(state)
}

// change applies a membership change.
func (a *appliedState) change(c *raftpb.ConfChange) {
	node := base.NodeID(c.GetNodeId())
	a.voters, a.learners = without(a.voters, node), without(a.learners, node)
	switch c.GetType() {
	case raftpb.ConfChangeAddNode:
		a.voters = append(a.voters, node)
	case raftpb.ConfChangeAddLearnerNode:
		a.learners = append(a.learners, node)
	}
}

// without returns a copy of nodes that lacks one of them.
func without(nodes []base.NodeID, node base.NodeID) []base.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(n base.NodeID) bool { return n == node })
}

// union returns the nodes that are in any of some lists, in order.
func union(lists ...[]base.NodeID) []base.NodeID {
	nodes := slices.Concat(lists...)
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func appliedKey(shard base.ShardID) []byte { return store.RecordKey(shard, 'A', nil) }

// loadApplied reads an applied state, which is blank if there is none.
func loadApplied(from pebble.Reader, key []byte) (applied appliedState, err error) {
	value, closer, err := from.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return applied, nil
	}
	if err == nil {
		err = errors.Join(wire.Unmarshal(value, &applied), closer.Close())
	}
	if err != nil {
		return applied, fmt.Errorf("read the replica's record %q: %w", key, err)
	}
	return applied, nil
}

// logEnd returns the log's last entry. It needs g.mu.
func (g *Group) logEnd() entryID {
	index, term := g.log.Last()
	return entryID{index, term}
}

// alignLog makes the log continue from the store's applied state. The store is ahead after a snapshot, or
// if this node crashed after applying entries that a majority had committed but its own log had not
// synced. It needs g.mu.
func (g *Group) alignLog() {
	if g.state.Term < g.applied.term {
		g.state.Term, g.state.Vote = g.applied.term, 0
	}
	if g.applied.blank() || !g.log.Holds(g.applied.index, g.applied.term) {
		g.state.Commit = g.applied.index
		g.log.Reset(g.state, g.applied.index, g.applied.term)
	}
	g.state.Commit = max(g.state.Commit, g.applied.index)
}

// readLogMembers computes the membership from the committed entries that are not applied yet. There may
// be many: a crash takes the store back to its last flush, and a Machine may be stuck at an entry while
// the log grows. It needs g.mu.
func (g *Group) readLogMembers() error {
	changes, err := g.log.ConfChanges(g.applied.index+1, min(g.state.Commit, g.logEnd().index)+1)
	if err != nil {
		return err
	}
	g.logMembers = g.applied
	_, _, err = splitEntries(changes, &g.logMembers)
	return err
}

// refreshLogMembers calls readLogMembers, fails the host if the log is corrupt, and reports success. It
// needs g.mu.
func (g *Group) refreshLogMembers() bool {
	err := g.readLogMembers()
	if errors.Is(err, raftlog.ErrCorrupt) {
		g.host.fail(err)
	}
	return err == nil
}

// committedMembers returns the latest members that this replica knows to be committed. It needs g.mu.
func (g *Group) committedMembers() appliedState {
	if g.logMembers.index > g.applied.index {
		return g.logMembers
	}
	return g.applied
}

// storage implements raft.Storage over a group's log and applied state. Raft calls it with the group's
// lock held.
type storage struct {
	*raftlog.Group
	group *Group
}

// InitialState implements raft.Storage.
func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.group.state
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}, s.group.applied.confState(), nil
}

// Entries implements raft.Storage. Raft would panic at an entry that cannot be
// read, so the group blocks instead, until the process ends.
func (s storage) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	entries, err := s.Group.Entries(lo, hi, maxBytes)
	if errors.Is(err, raftlog.ErrCorrupt) {
		s.group.host.fail(err)
		select {}
	}
	return entries, err
}

// Snapshot implements raft.Storage. The result only tells Raft where to resume:
// what is sent is the store as it is when the sending begins.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	applied := s.group.applied
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &applied.index, Term: &applied.term}}, nil
}
