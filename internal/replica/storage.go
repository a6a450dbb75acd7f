package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/raftlog"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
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
	voters, learners []transport.NodeID // never changed in place
}

// foundingState is where every shard begins. Its entry is in no log, so a
// blank replica always needs a snapshot, which brings it the members too.
func foundingState(founders []transport.NodeID) appliedState {
	return appliedState{entryID: entryID{1, 1}, voters: founders}
}

// Wire implements wire.Message.
func (a *appliedState) Wire(c *wire.Codec) {
	a.entryID.Wire(c)
	wire.Slice(c, &a.voters, wire.Uint)
	wire.Slice(c, &a.learners, wire.Uint)
}

func (a *appliedState) blank() bool { return a.index == 0 }

func (a *appliedState) members() []transport.NodeID { return slices.Concat(a.voters, a.learners) }

func (a *appliedState) has(node transport.NodeID) bool {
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

// change makes a change of membership.
func (a *appliedState) change(c *raftpb.ConfChange) {
	node := transport.NodeID(c.GetNodeId())
	a.voters, a.learners = without(a.voters, node), without(a.learners, node)
	switch c.GetType() {
	case raftpb.ConfChangeAddNode:
		a.voters = append(a.voters, node)
	case raftpb.ConfChangeAddLearnerNode:
		a.learners = append(a.learners, node)
	}
}

// without returns a copy of nodes that lacks one of them.
func without(nodes []transport.NodeID, node transport.NodeID) []transport.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(n transport.NodeID) bool { return n == node })
}

// union returns the nodes that are in any of some lists, in order.
func union(lists ...[]transport.NodeID) []transport.NodeID {
	nodes := slices.Concat(lists...)
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func appliedKey(shard store.ShardID) []byte { return store.RecordKey(shard, 'A', nil) }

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

// alignLog makes the log go on from what the store holds. The store is ahead
// after a snapshot, or when a crash caught this node's log behind the majority
// that had committed the entries. It needs g.mu.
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

// recallMembers finds what the log does to the members beyond what is applied. That
// may be much: a crash takes the store back to its last flush, and a Machine may be
// stuck at an entry while the log goes on. It needs g.mu.
func (g *Group) recallMembers() error {
	changes, err := g.log.Changes(g.applied.index+1, g.logEnd().index+1)
	if err != nil {
		return err
	}
	g.recalled, g.logged = g.applied, g.applied
	for i, change := range changes {
		if _, _, err := sortEntries(changes[i:i+1], &g.logged); err != nil {
			return err
		}
		if change.GetIndex() <= g.state.Commit {
			g.recalled = g.logged
		}
	}
	return nil
}

// recalls is recallMembers for a host that runs. It needs g.mu.
func (g *Group) recalls() bool {
	err := g.recallMembers()
	if errors.Is(err, raftlog.ErrCorrupt) {
		g.host.fail(err)
	}
	return err == nil
}

// committedMembers returns the latest members that this replica knows to be committed. It needs g.mu.
func (g *Group) committedMembers() appliedState {
	return slices.MaxFunc([]appliedState{g.applied, g.recalled, g.parted}, func(a, b appliedState) int { return cmp.Compare(a.index, b.index) })
}

// storage shows Raft a group's log and applied state. Raft calls it with the
// group's lock held.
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
// read, so the group stands still instead, until the process ends.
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
